package accessfile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/wire"
)

var testCompanies = Companies{{"org1", "org1.example", true}, {"org2", "org2.example", true}, {"org3", "org3.example", false}}

const validFile = `namespaces = [
  "org1/payments",
  "org1/payroll/", # a comment
]

[[grant]]
scope = "org1/payments/cards/"
grantee = "org2/people/ann@org2.example"
permission = "read"
expires_at = 2030-01-31T13:00:00+01:00

[[grant]]
scope = "org1"
grantee = "org1/heptad/group/sre"
permission = "audit"
`

func parseText(text string) (*File, error) { return Parse([]byte(text), "org1", testCompanies) }

func buildGrant(scope, name string, permission client.Permission) client.ScopedGrant {
	return client.ScopedGrant{Scope: scope, Grant: client.Grant{Grantee: "spiffe://" + name, Permission: permission}}
}

func TestParseReturnsCanonicalNames(t *testing.T) {
	expected := Access{Namespaces: []string{"org1/payments", "org1/payroll"}, Grants: []client.ScopedGrant{
		buildGrant("org1/payments/cards/", "org2.example/people/ann._at_.org2.example", client.PermissionRead),
		buildGrant("org1/", "org1.example/heptad/group/sre", client.PermissionAudit),
	}}
	expected.Grants[0].ExpiryTime = time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC)
	for _, text := range []string{validFile, "\ufeff" + strings.ReplaceAll(validFile, "\n", "\r\n")} {
		file, err := parseText(text)
		require.NoError(t, err)
		require.Equal(t, expected, file.Access)
	}
}

func TestEachErrorNamesItsLine(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`"org1/payroll/"`, `"org2/payroll"`, `line 3: "org2/payroll" does not start with your company`},
		{`"org1/payroll/"`, `"org1/payroll/x"`, "line 3: namespaces has"},
		{`"org1/payroll/"`, `7`, "line 3:"},
		{`cards/"`, `cards/`, "line 7:"},
		{`cards/"`, `../"`, "line 7:"},
		{`"org2/people`, `"org9/people`, `line 8: company "org9"`},
		{`"org2/people/ann@`, `"spiffe://other.example/`, "line 8: no member has the trust domain"},
		{`ann@`, `ann*`, "line 8:"},
		{`"read"`, `"raed"`, `line 9: permission "raed"`},
		{`permission = "read"`, `permision = "read"`, "line 9: unknown field"},
		{`permission = "read"`, "permission = 'read'\nPermission = 'write'", "line 10: unknown field Permission"},
		{`permission = "read"`, ``, "line 6: a grant needs"},
		{`"read"`, `"admin"`, "line 8: the permission admin needs a grantee of org1"},
		{`+01:00`, ``, "line 10: expires_at"},
		{`"audit"`, `"read"`, "line 12: the grant of org1/"},
		{`"audit"`, "'audit'\n[[grant]]\nscope='org1/'\ngrantee='org1/heptad/group/sre'\npermission='backup'", "line 16: line 13 already has"},
		{validFile, "\n[grant]\nscope = 'org1/a'", "line 2:"},
		{validFile, "grant = [\n{scope='org1/a', grantee='org1', permission='read'},\n{},\n]", "line 3: a grant needs"},
	} {
		_, err := parseText(strings.Replace(validFile, test.old, test.replacement, 1))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestPlanRemovesOmittedGrantsOnlyOnRequest(t *testing.T) {
	file, err := parseText(`namespaces = ["org1/old", "org1/new"]
		grant = [
			{scope = "org1/old", grantee = "org1/same", permission = "read"},
			{scope = "org1/old", grantee = "org1/changed", permission = "put"},
			{scope = "org1/old", grantee = "org1/limited", permission = "read", expires_at = "2040-01-01T00:00:00Z"},
			{scope = "org1/old", grantee = "org1/expired", permission = "read", expires_at = 2020-01-01T00:00:00Z},
			{scope = "org1/new/key", grantee = "org1/added", permission = "read"},
		]`)
	require.NoError(t, err)
	current, now := Access{Namespaces: []string{"org1/old"}}, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, name := range []string{"same", "changed", "limited", "expired", "omitted"} {
		current.Grants = append(current.Grants, buildGrant("org1/old", "org1.example/"+name, client.PermissionRead))
	}
	plan, err := file.BuildPlan(current, false, now)
	require.NoError(t, err)
	require.Equal(t, &Plan{
		CreatedNamespaces: []string{"org1/new"}, AddedGrants: file.Grants[4:], ExpiredGrants: file.Grants[3:4],
		ChangedGrants: []GrantChange{{file.Grants[1], current.Grants[1].Grant}, {file.Grants[2], current.Grants[2].Grant}},
		RemovedGrants: current.Grants[3:4], KeptGrants: current.Grants[4:], uncheckedGrants: file.Grants[:1],
	}, plan)
	plan, err = file.BuildPlan(current, true, now)
	require.NoError(t, err)
	require.ElementsMatch(t, current.Grants[3:], plan.RemovedGrants)
}

func TestPlanNamesLineOfGrantThatClusterWouldRefuse(t *testing.T) {
	current := Access{Namespaces: []string{"org1/full"}}
	for index := range wire.MaxPrincipalCount {
		current.Grants = append(current.Grants, buildGrant("org1/full", fmt.Sprint("org1.example/", index), client.PermissionRead))
	}
	file, err := parseText(`grant = [
		{scope = "org1/absent/key", grantee = "org1/a", permission = "read"},
		{scope = "org1/full/key", grantee = "org3/a", permission = "read"},
		{scope = "org1/full", grantee = "org1/a", permission = "read"}]`)
	require.NoError(t, err)
	_, err = file.BuildPlan(current, false, time.Time{})
	require.Regexp(t, "^line 2: .* does not exist.*\nline 3: .* not a voting member\nline 4: .* more than", err)
}

func FuzzParsedFileSurvivesEncoding(f *testing.F) {
	f.Add(validFile)
	f.Add(`grant = [{scope = "org1/a/'\"é", grantee = "spiffe://org1.example/._at_._at_.", permission = "put"}]`)
	f.Fuzz(func(t *testing.T, text string) {
		file, err := parseText(text)
		if err != nil {
			require.Regexp(t, `^(line \d+|format_version):`, err.Error())
			return
		}
		encoded, err := Encode(file.Access, testCompanies)
		require.NoError(t, err)
		decoded, err := parseText(string(encoded))
		require.NoError(t, err)
		require.Equal(t, file.Access, decoded.Access)
	})
}

func FuzzShortGranteeExpandsToItsID(f *testing.F) {
	f.Add("._spiffe_.a/b._at_.c/")
	f.Fuzz(func(t *testing.T, name string) {
		id := "spiffe://org1.example/" + name
		expanded, err := testCompanies.ExpandGrantee(testCompanies.ShortenGrantee(id))
		require.NoError(t, err)
		require.Equal(t, id, expanded)
	})
}
