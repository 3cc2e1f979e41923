package provisioning

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/testing/knownbugtest"
)

func TestReissueRevokesAuthorityThatAnEarlierReissueKept(t *testing.T) {
	descriptionPath := createCompanies(t)[0]
	directory := filepath.Dir(descriptionPath)
	rootPath := filepath.Join(directory, RootFile)
	installedChain, err := config.LoadFile(filepath.Join(directory, IssuerAuthorityFile), pki.DecodeChain)
	require.NoError(t, err)
	require.NoError(t, ReissueCredentials(directory, rootPath, time.Now())) // As with --keep-previous.

	_, err = ScheduleRevocations(directory, rootPath, time.Now())
	require.NoError(t, err)
	require.NoError(t, ReissueCredentials(directory, rootPath, time.Now()))
	description, err := LoadDescription(descriptionPath)
	require.NoError(t, err)
	require.NotEmpty(t, description.PendingRevocations)
	knownbugtest.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, slices.ContainsFunc(description.PendingRevocations, installedChain.EqualVT))
	})
}
