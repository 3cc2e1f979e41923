package approlestore

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

// roleRecord is a stored role.
type roleRecord struct {
	approle.Role
	// Generation is new for each creation, so that no secret ID outlasts the deletion of its role.
	Generation string `json:"generation"`
	// IsDeleting reports that logins have ended, and that the role's secret IDs are being purged.
	IsDeleting bool `json:"is_deleting,omitempty"`
}

// parseName takes a name that has been checked.
func parseName(text string) approle.Name {
	name, _ := approle.ParseName(text)
	return name
}

func buildRoleName(text string) string {
	name := parseName(text)
	return "roles/" + name.Mount + "/" + strings.ToLower(name.Role)
}

func (e *execution) hashRoleID(role *roleRecord) string {
	return e.computeHash("role-id", parseName(role.Name).Mount, role.RoleID)
}

func buildRoleIDName(roleIDHash string) string { return "role-ids/" + roleIDHash }

func buildSecretPrefix(roleIDHash string) string { return "secret-ids/" + roleIDHash + "/" }

func (r *roleRecord) buildGenerationPrefix() string { return "accessors/" + r.Generation + "/" }

// buildAccessorPrefix omits the accessors from before a restore, whose secret IDs are invalid.
func (s *Store) buildAccessorPrefix(role *roleRecord) string {
	return fmt.Sprintf("%s%.16s/", role.buildGenerationPrefix(), s.clusterID)
}

func (e *execution) newNoRoleFailure() error {
	return newFailure(approle.FailureNoRole, "role %q does not exist", e.RoleName)
}

// loadRole returns the role of e.RoleName.
func (e *execution) loadRole() (*roleRecord, error) {
	record, err := readRecord[roleRecord](e, buildRoleName(e.RoleName))
	if err == nil && (record.value == nil || record.value.IsDeleting) {
		err = e.newNoRoleFailure()
	}
	return record.value, err
}

func (e *execution) getRole() (plan, error) {
	record, err := e.loadRole()
	if err != nil {
		return plan{}, err
	}
	role := record.Role
	if e.Action == approle.ActionGetRoleID {
		role = approle.Role{Name: role.Name, RoleID: role.RoleID}
	} else if !e.IsOperator { // As in Vault, the role ID has a route of its own.
		role.RoleID = ""
	}
	return plan{response: approle.Response{Role: &role}}, nil
}

func (e *execution) listRoles() (plan, error) {
	if e.Mount != "" {
		response, err := e.listPage("roles/"+e.Mount+"/", false)
		response.Names = slices.DeleteFunc(response.Names, func(name string) bool { return strings.HasSuffix(name, "/") })
		return plan{response: response}, err
	}
	response, err := e.listPage("roles/", true)
	for index, name := range response.Names {
		response.Names[index] = parseName(name).String()
	}
	return plan{response: response}, err
}

// planRoleWrite creates or replaces a role. A role that is already as requested needs no write.
func (e *execution) planRoleWrite() (plan, error) {
	current, err := readRecord[roleRecord](e, buildRoleName(e.Role.Name))
	if err != nil {
		return plan{}, err
	}
	next := &roleRecord{Role: *e.Role, Generation: rand.Text()}
	next.Groups = slices.Compact(slices.Sorted(slices.Values(next.Groups)))
	if current.value != nil {
		next.RoleID, next.Generation = cmp.Or(next.RoleID, current.value.RoleID), current.value.Generation
	}
	next.RoleID = cmp.Or(next.RoleID, rand.Text())
	result := plan{response: approle.Response{Role: &next.Role}}
	switch {
	case e.ExpectedRole != nil && (current.value == nil || !reflect.DeepEqual(&current.value.Role, e.ExpectedRole)):
		return plan{}, newFailure(approle.FailureConflict, "role %q was changed or deleted concurrently", next.Name)
	case current.value == nil:
	case reflect.DeepEqual(current.value, next):
		return result, nil
	case current.value.IsDeleting:
		return plan{}, newFailure(approle.FailureConflict, "the deletion of role %q is incomplete; repeat it", next.Name)
	case e.Action == approle.ActionCreateRole:
		return plan{}, newFailure(approle.FailureConflict, "role %q exists with other settings", next.Name)
	case next.RoleID != current.value.RoleID:
		return plan{}, newFailure(approle.FailureConflict,
			"role %q has another role_id; to change it, delete the role, which destroys its secret IDs", next.Name)
	}
	index, err := readRecord[roleRecord](e, buildRoleIDName(e.hashRoleID(next)))
	if err != nil {
		return plan{}, err
	}
	if index.value != nil && index.value.Name != next.Name {
		return plan{}, newFailure(approle.FailureConflict, "role %q already has this role_id", index.value.Name)
	}
	result.operations = []client.Operation{
		e.buildPut(current.name, current.version, next), e.buildPut(index.name, index.version, next),
	}
	return result, nil
}

// planRoleDeletion ends the role's logins first, then purges its secret IDs, and plans the purge of the role itself.
// So a repetition continues an interrupted deletion.
func (e *execution) planRoleDeletion() (plan, error) {
	if earlier, err := readRecord[approle.Response](e, e.buildResponseName()); err != nil || earlier.version != 0 {
		return plan{}, cmp.Or(err, e.newNoRoleFailure()) // A late repetition must not delete a successor of the role.
	}
	current, err := readRecord[roleRecord](e, buildRoleName(e.RoleName))
	for err == nil && current.value != nil && !current.value.IsDeleting {
		deleting := *current.value
		deleting.IsDeleting = true
		// The index stays, so that no new role takes the role ID while the secret IDs under it are purged.
		indexName := buildRoleIDName(e.hashRoleID(&deleting))
		var index stored[roleRecord]
		if index, err = readRecord[roleRecord](e, indexName); err == nil {
			err = e.commitIgnoringConflict(
				e.buildPut(current.name, current.version, deleting), e.buildPut(indexName, index.version, deleting))
		}
		if err == nil {
			current, err = readRecord[roleRecord](e, current.name)
		}
	}
	if err != nil {
		return plan{}, err
	}
	if current.value == nil {
		return plan{}, e.newNoRoleFailure()
	}
	roleIDHash := e.hashRoleID(current.value)
	isUnchanged := client.NewVersionCondition(e.prefix+current.name, current.version)
	if err := e.saveAdoptionCutoff(current.value, isUnchanged); err != nil {
		return plan{}, err
	}
	for _, prefix := range []string{buildSecretPrefix(roleIDHash), current.value.buildGenerationPrefix()} {
		if err := e.purgePrefix(prefix, isUnchanged); err != nil {
			return plan{}, err
		}
	}
	return plan{operations: []client.Operation{
		isUnchanged, client.NewPurge(e.prefix + current.name), client.NewPurge(e.prefix + buildRoleIDName(roleIDHash)),
	}}, nil
}

// purgeBatchSize keeps a transaction well below the limit of execution work.
const purgeBatchSize = 128

// purgePrefix purges the records under prefix for as long as condition holds.
func (e *execution) purgePrefix(prefix string, condition client.Operation) error {
	options := client.ListOptions{IsRecursive: true, IncludesDeleted: true, Limit: purgeBatchSize}
	for {
		page, err := e.session.ListPage(e.ctx, e.prefix+prefix, options)
		if err != nil {
			return convertSessionError(err)
		}
		operations := []client.Operation{condition}
		for _, name := range page.Names {
			operations = append(operations, client.NewPurge(name))
		}
		if len(page.Names) > 0 {
			err = e.commitIgnoringConflict(operations...)
		}
		if options.After = page.NextAfter; err != nil || options.After == "" {
			return err
		}
	}
}
