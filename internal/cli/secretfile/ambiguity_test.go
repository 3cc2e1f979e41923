package secretfile

import (
	"encoding/base64"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousValueIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"PASSWORD=`hunter2 #1`":                "line 1: the value starts with ` or $'",
		"A=`hunter2\nB=x`":                     "line 1: the value starts with ` or $'",
		`A=$'hunter2\n'`:                       "line 1: the value starts with ` or $'",
		`A=x"hunter2 #1"`:                      `line 1: "#" is between quotes`,
		`A={"password": "hunter2 #1"}`:         `line 1: "#" is between quotes`,
		`A='hunter2''s'`:                       "line 1: a doubled quote",
		`A="hunter2""s"`:                       "line 1: a doubled quote",
		`A="C:\temp\new"`:                      "line 1: the value may be a Windows path",
		`A="Data Source=d:\reports;hunter2"`:   "line 1: the value may be a Windows path",
		`A="C:\$Recycle"`:                      "line 1: the value may be a Windows path",
		`A="\\nas\temp"`:                       "line 1: the value may be a Windows path",
		`A="..\tools"`:                         "line 1: the value may be a Windows path",
		`A="%APPDATA%\node"`:                   "line 1: the value may be a Windows path",
		`A="keys\new\tls.pem"`:                 `line 1: the value has \n`,
		`A="CORP\nancy"`:                       `line 1: the value has \n`,
		`A="hunter2\\x\y"`:                     "line 1: the value mixes",
		"A=aHVudGVy\nMg==\n":                   "line 2: the line may continue a base64 value",
		"A=aHVudGVy\\\n  MjM=\n":               "line 2: the line may continue a base64 value",
		"A=\naHVudGVyMjM=\n":                   "line 2: the line may continue a base64 value",
		`{"k": {"value_base64": "hunter2!!"}}`: "line 1: value_base64 is not",
	} {
		_, err := Parse([]byte(content), "")
		require.ErrorContains(t, err, expected, content)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestUnambiguousValueIsAccepted(t *testing.T) {
	for content, expected := range map[string]map[string]string{
		`A="C:\\temp\\new"`:                      {"A": `C:\temp\new`},
		`A="C:\Users\app"`:                       {"A": `C:\Users\app`},
		`A="\\\\nas\\temp"`:                      {"A": `\\nas\temp`},
		`A=C:\temp\new\`:                         {"A": `C:\temp\new\`},
		`A='it'"'"'s'`:                           {"A": "it's"},
		"A=x`y # comment":                        {"A": "x`y"},
		"USER=root\nPWD=\nDB_NAME=\ntoken=":      {"USER": "root", "PWD": "", "DB_NAME": "", "token": ""},
		"A=aHVudGVyMmh1bnRlcjIh\nDB_NAME=":       {"A": "aHVudGVyMmh1bnRlcjIh", "DB_NAME": ""},
		"A=aHVudGVy\nMjM=''\nB='='":              {"A": "aHVudGVy", "MjM": "", "B": "="},
		`{"k": {"value_base64":"aHVudGVyMg=="}}`: {"k": "hunter2"},
		`{"k": {"value": "{\"a\": 1}"}}`:         {"k": `{"a": 1}`},
		`{"k": {"value": "x", "other": "y"}}`:    {"k": `{"value":"x","other":"y"}`},
		`{"k": {"value": null}}`:                 {"k": `{"value":null}`},
	} {
		require.Equal(t, expected, parseValues(t, content), content)
	}
}

func TestControlEscapeIsAcceptedOnlyInPEM(t *testing.T) {
	const block = `-----BEGIN EC PRIVATE KEY-----\nMIIB+/x\nAB==\n-----END EC PRIVATE KEY-----`
	for _, text := range []string{
		`logs\new`, `corp\tom`, `CORP\t123`, `db01\reporting`, `my app\templates\new.html`, `p4ss\nW0rd!`, `line1\nline2`, `a\\b\nc`,
		`{\"key\": \"` + block + `\"}`, block + `\nlogs\new`,
	} {
		_, err := Parse([]byte(`A="`+text+`"`), "")
		require.ErrorContains(t, err, `line 1: the value has \n`, text)
	}
	for _, text := range []string{block, block + `\n`, block + `\n` + block + `\n`, strings.ReplaceAll(block, `\n`, `\r\n`)} {
		require.Equal(t, map[string]string{"A": strings.NewReplacer(`\n`, "\n", `\r`, "\r").Replace(text)}, parseValues(t, `A="`+text+`"`))
	}
}

func TestWrappedBase64NeverBecomesAName(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for index := range 5000 {
		secret := make([]byte, 58+index%38)
		_, _ = random.Read(secret)
		text := base64.StdEncoding.EncodeToString(secret)
		for _, width := range []int{60, 64, 76} { // Of Ruby, OpenSSL and coreutils.
			_, err := Parse([]byte("KEY="+text[:width]+"\n"+text[width:]+"\n"), "")
			require.Error(t, err, "width=%d text=%s", width, text)
		}
	}
}
