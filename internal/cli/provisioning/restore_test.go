package provisioning

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
)

func TestRemovalOfRestoreFilesKeepsOperatorCredential(t *testing.T) {
	directory := filepath.Dir(createCompanies(t)[0])
	credentialPath := filepath.Join(directory, keyDirectory, "restore-admin.pem")
	require.NoError(t, os.Rename(filepath.Join(directory, OperatorFile), credentialPath))
	approvalPath := BuildRestoreApprovalPath(directory, &membership.RestorePlan{})
	require.NoError(t, os.WriteFile(approvalPath, nil, 0o600))
	require.NoError(t, RemoveRestoreFiles(directory))
	require.FileExists(t, credentialPath)
	require.NoFileExists(t, approvalPath)
}
