package restore_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/testing/endtoend"
)

var (
	runbookStepCount = flag.Int("runbook-steps", 0, "random steps in TestRandomRunbookSteps; 0 skips it")
	runbookSeed      = flag.Uint64("runbook-seed", 1, "seed of those steps")
)

const (
	// ownerMember and granteeMember always serve. The runbooks' absent, removed or renewed company is subjectMember.
	ownerMember, granteeMember, subjectMember = 0, 1, 6
	subjectName                               = "org7"
)

type subjectState int

const (
	subjectServing subjectState = iota
	// subjectAbsent is a voter whose servers are stopped.
	subjectAbsent
	subjectRemoved
)

// reader is an identity of member with a grant on the default namespace of owner.
type reader struct {
	member, owner         int
	principal, configPath string
	isWithdrawn           bool
	// earlierConfigPaths hold the workload's credentials from before each restore, which must never have access.
	earlierConfigPaths []string
}

// runbookModel runs the documented commands, and tracks what they must leave. All grants precede the first backup, and
// each owner omits the withdrawn ones from its access file, so each reader must have access exactly until its
// withdrawal.
type runbookModel struct {
	*drill
	random  *rand.Rand
	subject subjectState
	readers []*reader
	// values and backupValues hold the value of each owner's key, now and in the file at backupPath.
	values, backupValues map[int]string
	backupPath           string
	// isBackupRestored is set while that file is the last restore's source, and so belongs to the previous cluster.
	isBackupRestored bool
	// applyArguments follow the company's directory in the last restore's `restore apply`.
	applyArguments []string
	// accessFiles holds each owner's result of `restore export-access`.
	accessFiles map[int]string
	// hasMissedRestore is set while the subject has yet to follow the last restore.
	hasMissedRestore bool
	killsCommands    bool
}

// runbookStep is enabled in the listed states of the subject.
type runbookStep struct {
	states []subjectState
	run    func(*runbookModel)
}

var (
	anyState     = []subjectState{subjectServing, subjectAbsent, subjectRemoved}
	servingState = []subjectState{subjectServing}

	runbookSteps = map[string]runbookStep{
		"put":                     {anyState, (*runbookModel).putValues},
		"backup":                  {anyState, (*runbookModel).createBackup},
		"withdraw":                {anyState, func(m *runbookModel) { m.withdrawAccess(false) }},
		"withdraw-without-issuer": {anyState, func(m *runbookModel) { m.withdrawAccess(true) }},
		"restore-backup":          {anyState, func(m *runbookModel) { m.restoreCluster(false) }},
		"restore-export":          {anyState, func(m *runbookModel) { m.restoreCluster(true) }},
		"stop":                    {servingState, (*runbookModel).stopSubject},
		"reissue":                 {servingState, (*runbookModel).reissueSubject},
		"replace-root":            {servingState, (*runbookModel).replaceSubjectRoot},
		"remove":                  {[]subjectState{subjectServing, subjectAbsent}, (*runbookModel).removeSubject},
		"rejoin":                  {[]subjectState{subjectAbsent}, (*runbookModel).rejoinSubject},
		"return":                  {[]subjectState{subjectRemoved}, (*runbookModel).returnSubject},
	}
)

// `make test-runbooks` has further sequences.
func TestRunbookSequence(t *testing.T) {
	m := startRunbookModel(t, 1, 1)
	for name := range strings.FieldsSeq("withdraw-without-issuer stop restore-backup restore-backup remove return") {
		m.runStep(name)
	}
}

func TestRandomRunbookSteps(t *testing.T) {
	if *runbookStepCount == 0 {
		t.Skip("needs -runbook-steps")
	}
	m := startRunbookModel(t, *runbookSeed, 2+*runbookStepCount/8)
	m.killsCommands = true
	for range *runbookStepCount {
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(runbookSteps)), func(name string) bool {
			return !slices.Contains(runbookSteps[name].states, m.subject)
		})
		m.runStep(names[m.random.IntN(len(names))])
	}
	if name := map[subjectState]string{subjectAbsent: "rejoin", subjectRemoved: "return"}[m.subject]; name != "" {
		m.runStep(name)
	}
}

// startRunbookModel gives each owner a workload that keeps its access, and withdrawableCount others.
func startRunbookModel(t *testing.T, seed uint64, withdrawableCount int) *runbookModel {
	m := &runbookModel{
		drill:  &drill{Cluster: endtoend.StartCluster(t, endtoend.Options{}), t: t, directory: t.TempDir()},
		random: rand.New(rand.NewPCG(seed, 0)), values: map[int]string{}, accessFiles: map[int]string{},
	}
	m.putValues()
	for _, owner := range m.listOwners() {
		company := m.Companies[owner]
		for index := range withdrawableCount + 1 {
			name := fmt.Sprintf("workload%02d", index)
			m.addReader(&reader{
				member: owner, owner: owner, principal: company.Name + "/" + name,
				configPath: m.enrollInDirectory(owner, name, t.TempDir()),
			})
		}
		for _, grantee := range []int{ownerMember, granteeMember, subjectMember} {
			if other := m.Companies[grantee]; grantee != owner {
				m.addReader(&reader{member: grantee, owner: owner, principal: other.Name, configPath: other.ClientConfigPath})
			}
		}
	}
	m.createBackup()
	return m
}

func (m *runbookModel) addReader(added *reader) {
	m.RequireCommand(added.owner, "namespace", "grant", m.getNamespace(added.owner), added.principal)
	m.readers = append(m.readers, added)
}

func (m *runbookModel) getNamespace(owner int) string { return m.Companies[owner].Name + "/default" }

// listOwners returns those of the two companies with readers that serve.
func (m *runbookModel) listOwners() []int {
	if m.subject == subjectServing {
		return []int{ownerMember, subjectMember}
	}
	return []int{ownerMember}
}

func (m *runbookModel) listServingMembers() []int {
	if m.subject == subjectServing {
		return endtoend.AllMembers
	}
	return endtoend.AllMembers[:subjectMember]
}

// runStep then requires that no withdrawn reader has access, and that each other reader between two serving companies
// gets the expected value.
func (m *runbookModel) runStep(name string) {
	m.t.Log(name)
	require.Contains(m.t, runbookSteps[name].states, m.subject)
	runbookSteps[name].run(m)
	serving := m.listServingMembers()
	for _, checked := range m.readers {
		if !slices.Contains(serving, checked.member) {
			continue
		}
		for _, path := range checked.earlierConfigPaths {
			_, err := m.readValue(&reader{owner: checked.owner, configPath: path})
			require.ErrorIs(m.t, err, client.ErrDenied, "%s of %+v", path, *checked)
		}
		if checked.isWithdrawn {
			_, err := m.readValue(checked)
			require.ErrorIs(m.t, err, client.ErrDenied, "%+v", *checked)
		} else if slices.Contains(serving, checked.owner) {
			value, err := m.readValue(checked)
			require.NoError(m.t, err, "%+v", *checked)
			require.Equal(m.t, m.values[checked.owner], value, "%+v", *checked)
		}
	}
}

func (m *runbookModel) readValue(checked *reader) (string, error) {
	session, err := client.Open(checked.configPath)
	if err != nil {
		return "", err
	}
	defer session.Close()
	secret, err := session.Get(endtoend.NewContext(m.t), m.getNamespace(checked.owner)+"/key")
	return string(secret.Value), err
}

func (m *runbookModel) putValues() {
	for _, owner := range m.listOwners() {
		m.values[owner] = fmt.Sprint(m.random.Uint64())
		m.RequireCommand(owner, "kv", "put", m.getNamespace(owner)+"/key", m.values[owner])
	}
}

func (m *runbookModel) createBackup() {
	m.backupPath, m.backupValues, m.isBackupRestored = m.t.TempDir()+"/latest.backup", maps.Clone(m.values), false
	m.RequireCommand(ownerMember, "backup", "create", m.backupPath)
}

// withdrawAccess ends the access of one workload of each owner, other than its first.
func (m *runbookModel) withdrawAccess(stopsIssuer bool) {
	for _, owner := range m.listOwners() {
		index := slices.IndexFunc(m.readers, func(other *reader) bool {
			return other.owner == owner && other.member == owner && !other.isWithdrawn &&
				!strings.HasSuffix(other.principal, "workload00")
		})
		if index < 0 {
			continue
		}
		namespace := m.getNamespace(owner)
		commands := [][]string{{"workload", "revoke"}, {"namespace", "block", namespace}, {"namespace", "revoke", namespace}}
		if stopsIssuer {
			m.KillIssuers(owner)
		}
		m.RequireCommand(owner, append(commands[m.random.IntN(len(commands))], m.readers[index].principal)...)
		m.readers[index].isWithdrawn = true
		if stopsIssuer {
			m.StartIssuers(owner)
		}
	}
}
