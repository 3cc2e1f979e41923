package restore_test

import (
	"context"
	"errors"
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

func (m *runbookModel) getCompanyPath(member int, name string) string {
	return filepath.Join(m.Companies[member].Directory, name)
}

func (m *runbookModel) loadTrust(member int) *config.Trust {
	trust, err := config.LoadTrust(m.Companies[member].TrustPath)
	require.NoError(m.t, err)
	return trust
}

func (m *runbookModel) copyFile(sourcePath, destinationPath string) {
	content, err := os.ReadFile(sourcePath)
	require.NoError(m.t, err)
	require.NoError(m.t, config.WriteFile(destinationPath, content, config.PrivateFileMode))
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
		flags := append(m.listAuthorityFlags(member), "--accept-uncertified", digest)
		m.runRepeatableCommand(member, m.buildApproveCommand(member, source, flags...)...)
		m.applyArguments = append(m.applyArguments, m.getPath("%d.approval", member))
	}
	for _, member := range members {
		m.applyRestore(member)
	}
	m.startCompanies(members...)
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

func (m *runbookModel) listAuthorityFlags(member int) []string {
	if member != subjectMember {
		return nil
	}
	return slices.Clone(m.authorityFlags)
}

// startCompanies starts the servers of members, and follows steps 8 to 11 of the restore if there was one.
func (m *runbookModel) startCompanies(members ...int) {
	m.StartIssuers(members...)
	for _, member := range members {
		require.NoError(m.t, m.Companies[member].Replica.Start()) // It may not listen before its confirmation.
	}
	if m.applyArguments != nil {
		for _, member := range members {
			m.confirmRestore(member)
		}
	}
	require.NoError(m.t, m.WaitUntilReady(endtoend.NewContext(m.t), m.listServingMembers()...))
	for _, workload := range m.readers {
		if workload.member == workload.owner {
			m.distributeTrust(workload.configPath)
		}
	}
	if m.hasNewKeys && slices.Contains(members, subjectMember) {
		descriptionPath := m.getCompanyPath(subjectMember, provisioning.DescriptionFile)
		m.RequireCommand(subjectMember, "company", "publish-keys", descriptionPath)
	}
	for _, owner := range m.listOwners() {
		m.RequireCommand(owner, "company", "rewrap")
	}
}

type holdList struct {
	IsConfirmed bool                               `json:"is_confirmed"`
	Holds       []struct{ ID, Description string } `json:"holds"`
}

// confirmRestore confirms if that is due, and clears the holds on the readers that were never withdrawn.
func (m *runbookModel) confirmRestore(member int) {
	endtoend.WaitUntil(m.t, func() error {
		if member != subjectMember || m.loadTrust(ownerMember).Members.IsVoter(member) {
			return nil
		}
		m.RequireCommand(ownerMember, "member", "list")
		return errors.New("org7 is a candidate, whose operator is refused")
	})
	list := runForJSON[holdList](m.drill, member, m.buildRootCommand(member, "holds")...)
	if !list.IsConfirmed {
		m.runRepeatableCommand(member, m.buildRootCommand(member, "confirm", m.listAuthorityFlags(member)...)...)
		list = runForJSON[holdList](m.drill, member, m.buildRootCommand(member, "holds")...)
	}
	for _, hold := range list.Holds {
		isCorrect := slices.ContainsFunc(m.readers, func(held *reader) bool {
			company, name, _ := strings.Cut(held.principal, "/")
			return held.owner == member && held.isWithdrawn && strings.Contains(hold.Description, company+".example/"+name+`"`)
		})
		if !isCorrect {
			m.t.Log("clear", hold.Description)
			m.RequireCommand(member, m.buildRootCommand(member, "confirm", "--clear", hold.ID)...)
		}
	}
}

func (m *runbookModel) repeatConfirmations() {
	if m.applyArguments == nil {
		return
	}
	for _, owner := range m.listOwners() {
		m.RequireCommand(owner, m.buildRootCommand(owner, "confirm")...)
	}
}

func (m *runbookModel) stopSubject() {
	m.KillReplicas(subjectMember)
	m.KillIssuers(subjectMember)
	m.subject = subjectAbsent
}

func (m *runbookModel) hasSubjectMissedRestore() bool {
	return m.loadTrust(subjectMember).ClusterID != m.loadTrust(ownerMember).ClusterID
}

// rejoinSubject ends the absence of a voter, which follows the restore from step 7 on if it has missed any.
func (m *runbookModel) rejoinSubject() {
	if m.hasSubjectMissedRestore() {
		m.sendTrust(subjectMember)
		m.applyRestore(subjectMember, "--discard-later-writes")
	}
	m.subject = subjectServing
	m.startCompanies(subjectMember)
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
	if m.hasSubjectMissedRestore() {
		m.runRepeatableCommand(subjectMember, "company", "enter", "--dir", m.Companies[subjectMember].Directory,
			"--genesis", m.getCompanyPath(ownerMember, provisioning.GenesisFile), "--trust", m.Companies[ownerMember].TrustPath)
	} else {
		m.sendTrust(subjectMember)
	}
	m.subject = subjectServing
	m.startCompanies(subjectMember)
}

// reissueSubject is a routine renewal of the issuer's CA, under which the workloads keep their access.
func (m *runbookModel) reissueSubject() {
	previousPath := filepath.Join(m.t.TempDir(), "authority.pem")
	m.copyFile(m.getCompanyPath(subjectMember, provisioning.IssuerAuthorityFile), previousPath)
	m.authorityFlags = append(m.authorityFlags, "--ca", previousPath)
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
	m.authorityFlags = nil
	for _, ended := range m.readers {
		ended.isWithdrawn = ended.isWithdrawn || strings.HasPrefix(ended.principal, subjectName+"/")
	}
	m.restartSubjectWithNewKeys()
}

func (m *runbookModel) restartSubjectWithNewKeys() {
	m.stopSubject()
	m.hasNewKeys = true
	m.rejoinSubject()
}
