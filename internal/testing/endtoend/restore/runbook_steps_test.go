package restore_test

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/provisioning"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

func (m *runbookModel) loadTrust(member int) *config.Trust {
	trust, err := config.LoadTrust(m.Companies[member].TrustPath)
	require.NoError(m.t, err)
	return trust
}

// runRepeatableCommand is RequireCommand. If killsCommands, it first kills a run of the command at a random time.
func (m *runbookModel) runRepeatableCommand(member int, arguments ...string) string {
	if m.killsCommands {
		ctx, cancel := context.WithTimeout(m.t.Context(), time.Duration(m.random.Int64N(int64(300*time.Millisecond))))
		defer cancel()
		_ = exec.CommandContext(ctx, "heptad", arguments...).Run() // It may also have completed.
	}
	return m.RequireCommand(member, arguments...)
}

// decideChange has voters run a command until one decides it.
func (m *runbookModel) decideChange(arguments ...string) {
	type approval struct {
		IsDecided bool `json:"is_decided"`
	}
	require.True(m.t, slices.ContainsFunc(endtoend.AllMembers[:subjectMember], func(member int) bool {
		return runForJSON[approval](m.drill, member, arguments...).IsDecided
	}))
	m.RequireCommand(ownerMember, "member", "list")
}

// restoreCluster follows docs/operations/restore.md. Only org6 may keep its disk among the companies that serve.
func (m *runbookModel) restoreCluster(hasSurvivor bool) {
	const survivor = 5
	members := m.listServingMembers()
	if hasSurvivor {
		session := m.OpenSession(ownerMember)
		m.waitUntilExecuted(session, endtoend.PutValue(m.t, session, "org1/default/marker", nil).Receipt.Sequence, survivor)
		require.NoError(m.t, session.Close())
	}
	m.RequireCommand(ownerMember, "member", "list")
	m.KillReplicas(members...)
	m.KillIssuers(members...)
	m.WipeReplicas(slices.DeleteFunc(slices.Clone(members), func(member int) bool {
		return hasSurvivor && member == survivor
	})...)
	m.directory = m.t.TempDir()
	source := m.backupPath
	if hasSurvivor {
		source = m.getPath("survivor.backup")
		m.RequireCommand(survivor, "backup", "export", source, "--dir", m.Companies[survivor].Directory)
	} else {
		m.values = maps.Clone(m.backupValues)
	}
	if !hasSurvivor && m.isBackupRestored {
		source = m.getPath("first.backup")
		m.RequireCommand(ownerMember, "backup", "export", source, "--dir", m.Companies[ownerMember].Directory,
			"--restored-source", m.backupPath)
	}
	m.backupPath, m.backupValues, m.isBackupRestored = source, maps.Clone(m.values), true
	type plan struct {
		StateDigest string `json:"state_digest"`
	}
	digest := runForJSON[plan](m.drill, ownerMember, "restore", "plan", "--dir", m.Companies[ownerMember].Directory,
		"--source", source, "--output", m.getPath("plan.bin")).StateDigest
	m.applyArguments = []string{"--plan", m.getPath("plan.bin"), "--source", source}
	for _, member := range members {
		m.sendTrust(member)
		m.runRepeatableCommand(member, m.buildApproveCommand(member, source, "--accept-uncertified", digest)...)
		m.applyArguments = append(m.applyArguments, m.getPath("%d.approval", member))
	}
	for _, member := range members {
		m.applyRestore(member)
	}
	// All grants precede the first backup, whereas the source of a further restore may have none.
	for _, owner := range []int{ownerMember, subjectMember} {
		if m.accessFiles[owner] == "" {
			m.accessFiles[owner] = m.exportAccess(ownerMember, owner, source)
		}
	}
	m.hasMissedRestore = m.subject != subjectServing
	m.resumeAccess(members...)
}

func (m *runbookModel) applyRestore(member int, flags ...string) {
	command := []string{"restore", "apply", "--dir", m.Companies[member].Directory}
	m.runRepeatableCommand(member, slices.Concat(command, flags, m.applyArguments)...)
}

// sendTrust gives a member the current trust file.
func (m *runbookModel) sendTrust(member int) {
	trust := m.loadTrust(ownerMember)
	trust.Company = m.Companies[member].Name
	require.NoError(m.t, config.SaveTrust(m.Companies[member].TrustPath, trust))
}

// startCompanies starts the servers of members, and waits until they vote.
func (m *runbookModel) startCompanies(members ...int) {
	m.StartIssuers(members...)
	m.StartReplicas(members...)
	require.NoError(m.t, m.WaitUntilReady(endtoend.NewContext(m.t), m.listServingMembers()...))
	m.RequireCommand(ownerMember, "member", "list")
}

// resumeAccess follows the steps of the restore after `restore apply`.
func (m *runbookModel) resumeAccess(members ...int) {
	m.reissueCredentials(members...)
	m.startCompanies(members...)
	m.publishKeys(members...)
	for _, owner := range m.listOwners() {
		if slices.Contains(members, owner) {
			m.enrollAgain(owner)
		}
		m.applyReviewedAccess(owner)
	}
}

// enrollAgain gives each of the owner's workloads a new credential, unless its ID is revoked.
func (m *runbookModel) enrollAgain(owner int) {
	for _, workload := range m.readers {
		if workload.owner != owner || workload.member != owner {
			continue
		}
		workload.earlierConfigPaths = append(workload.earlierConfigPaths, workload.configPath)
		for _, path := range workload.earlierConfigPaths {
			m.distributeTrust(path)
		}
		_, name, _ := strings.Cut(workload.principal, "/")
		if m.RunCommand(owner, "workload", "token", name).ExitStatus == 0 {
			workload.configPath = m.enrollInDirectory(owner, name, m.t.TempDir())
		}
	}
}

// applyReviewedAccess applies the owner's access file from the first restore, except the withdrawn ones.
func (m *runbookModel) applyReviewedAccess(owner int) {
	var withdrawn []string
	for _, reviewed := range m.readers {
		if reviewed.owner == owner && reviewed.isWithdrawn {
			withdrawn = append(withdrawn, reviewed.principal)
		}
	}
	m.applyAccess(owner, m.accessFiles[owner], withdrawn...)
}

func (m *runbookModel) stopSubject() {
	m.KillReplicas(subjectMember)
	m.KillIssuers(subjectMember)
	m.subject = subjectAbsent
}

func (m *runbookModel) startSubject() {
	if m.subject = subjectServing; m.hasMissedRestore {
		m.hasMissedRestore = false
		m.resumeAccess(subjectMember)
		return
	}
	m.startCompanies(subjectMember)
	m.RequireCommand(ownerMember, "company", "rewrap")
}

// rejoinSubject ends the absence of a voter, which follows the restore from step 7 on if it has missed any.
func (m *runbookModel) rejoinSubject() {
	if m.hasMissedRestore {
		m.sendTrust(subjectMember)
		m.applyRestore(subjectMember, "--discard-later-writes")
	}
	m.startSubject()
}

func (m *runbookModel) removeSubject() {
	if m.subject == subjectServing {
		m.stopSubject()
	}
	m.decideChange("member", "remove", subjectName)
	m.subject = subjectRemoved
	for _, removed := range m.readers {
		removed.isWithdrawn = removed.isWithdrawn || removed.principal == subjectName
	}
}

// returnSubject follows "The return of a removed company" in docs/operations/governance.md.
func (m *runbookModel) returnSubject() {
	m.decideChange("member", "add", m.getCompanyPath(subjectMember, provisioning.DescriptionFile))
	if m.hasMissedRestore {
		m.runRepeatableCommand(subjectMember, "company", "enter", "--dir", m.Companies[subjectMember].Directory,
			"--genesis", m.getCompanyPath(ownerMember, provisioning.GenesisFile), "--trust", m.Companies[ownerMember].TrustPath)
	} else {
		m.sendTrust(subjectMember)
	}
	m.startSubject()
}

// reissueSubject is a routine renewal of the issuer's CA, under which the workloads keep their access.
func (m *runbookModel) reissueSubject() {
	m.RequireCommand(subjectMember, "company", "reissue", "--keep-previous", "--dir", m.Companies[subjectMember].Directory,
		"--root", m.getCompanyPath(subjectMember, provisioning.RootFile))
	m.restartSubjectWithNewKeys()
}

// replaceSubjectRoot follows "A lost or stolen root" in docs/operations/company-keys.md, but enrolls no workload again.
func (m *runbookModel) replaceSubjectRoot() {
	outputDirectory := filepath.Join(m.t.TempDir(), "root")
	m.RequireCommand(subjectMember, "company", "create-root", "--dir", m.Companies[subjectMember].Directory,
		"--output", outputDirectory)
	m.decideChange("member", "replace-root", filepath.Join(outputDirectory, provisioning.DescriptionFile))
	require.NoError(m.t, fs.WalkDir(os.DirFS(outputDirectory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			m.copyFile(filepath.Join(outputDirectory, name), m.getCompanyPath(subjectMember, name))
		}
		return err
	}))
	m.RequireCommand(subjectMember, "member", "list")
	for _, ended := range m.readers {
		ended.isWithdrawn = ended.isWithdrawn || strings.HasPrefix(ended.principal, subjectName+"/")
	}
	m.restartSubjectWithNewKeys()
}

func (m *runbookModel) restartSubjectWithNewKeys() {
	m.stopSubject()
	m.rejoinSubject()
	m.publishKeys(subjectMember)
	m.RequireCommand(subjectMember, "company", "rewrap")
}
