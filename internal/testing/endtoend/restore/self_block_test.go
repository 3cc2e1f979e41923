package restore_test

import "testing"

func TestRestoreKeepsAdministratorsBlockOfItself(t *testing.T) {
	t.Parallel()
	m := startRunbookModel(t, 1, 0)
	administrator := m.readers[0]
	m.RequireCommand(ownerMember, "namespace", "grant", "org1/default", administrator.principal, "--permission", "admin")
	m.runStep("backup")
	m.RequireCommand(ownerMember, "namespace", "block", "org1/default", administrator.principal,
		"--config", administrator.configPath)
	administrator.isWithdrawn = true
	m.runStep("restore-backup")
}
