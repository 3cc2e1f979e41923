package secretfile

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func parseValues(t *testing.T, content string) map[string]string {
	t.Helper()
	entries, err := Parse([]byte(content), "")
	require.NoError(t, err)
	values := map[string]string{}
	for _, entry := range entries {
		values[entry.Name] = string(entry.Value)
	}
	return values
}

func TestSamplesParseAlikeInEveryForm(t *testing.T) {
	const pem = "-----BEGIN KEY-----\nMIIB+/x=\n-----END KEY-----"
	encodeUTF16 := func(text string) string {
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		require.NoError(t, err)
		return encoded
	}
	for name, expected := range map[string]map[string]string{
		"sample.env": {
			"PASSWORD": "pa$sw0rd$HOME${X}", "QUOTED": "a # b $USER", "SINGLE": `c:\new $(id)`, "FRAGMENT": "a#b", "COMMENTED": "two words",
			"PADDED": "YWJjZA==", "EMPTY": "", "ESCAPED": "one\n\"two\"\\", "PEM": pem, "GRÜSSE": "pässwörd 密码 à", "exported": "1.10",
		},
		"sample.json": {
			"large": "9007199254740993", "decimal": "1.10", "flag": "true", "empty": "", "db/pässword": "密码 $HOME", "pem": pem,
			"nested": `{"z":9007199254740993,"a":[1.10,null]}`, "binary": "\xff\x00",
		},
	} {
		content, err := os.ReadFile(filepath.Join("testdata", name))
		require.NoError(t, err)
		clean := string(content)
		crlf := strings.ReplaceAll(clean, "\n", "\r\n")
		for _, form := range []string{clean, crlf, "\uFEFF" + clean, "\uFEFF" + crlf, encodeUTF16(crlf), strings.ReplaceAll(clean, "\n", "\r"), strings.TrimSpace(clean), "\n \n" + clean + "\t\n\n"} {
			require.Equal(t, expected, parseValues(t, form), "%s: %q", name, form)
		}
	}
	require.Equal(t, map[string]string{"A": "1", "export": "2"}, parseValues(t, "# c\n\n  export\tA = 1  \n # d\nexport=2\n\uFEFFA='1' # same\n"))
}

func TestErrorsNameTheLineAndQuoteNoInput(t *testing.T) {
	for content, expected := range map[string]string{
		"A=1\nhunter2\n":                      `line 2: no "="`,
		"A='x\ny'\n\nhunter2 x=1\n":           "line 4: invalid name",
		"hunter2+x==\n":                       "line 1: invalid name",
		"A=hunter2\u00a0# x\n":                `line 1: "#" follows a non-ASCII space`,
		"\uFEFF\r\n":                          "line 1: the file is empty",
		"=hunter2\n":                          "line 1: invalid name",
		"A=1\r\nB=\"hunter2\r\nC=3\r\n":       "line 2: the value has no closing double quote",
		"A='hunter2\n":                        "line 1: the value has no closing single quote",
		"A='hunter2\nB='x'\n":                 "line 1: text follows the closing quote",
		"A=\"hunter2\"#x\n":                   "line 1: text follows the closing quote",
		`A="C:\new\hunter2"`:                  "line 1: the value mixes",
		"A=“hunter2”\n":                       "line 1: the value starts with a typographic quote",
		"A=hunter2\u00a0\n":                   "line 1: the value starts or ends with an invisible character",
		"A=hunter2\rB=2\n":                    "line 1: a carriage return",
		"hunter2=1\nhunter2=2\n":              "line 2: the name has a different value on line 1",
		"A=1\nB=hunter2\xe4\n":                "line 2: a NUL byte or invalid UTF-8",
		"{\n\"a\": hunter2\n}":                "line 2: invalid JSON",
		"{\n\"a\": \"hunter2\",\n}":           "line 2: invalid JSON",
		"{\n\"a\": \"hunter2\\ud800x\"\n}":    "line 2: invalid JSON",
		"{\n\"a\": \"hunter2\"\n":             "line 2: the file ends",
		"{\n\"hunter2\": null}":               "line 2: the value is null",
		"{\"a\": 1,\n\"a\": \"hunter2\"}":     "line 2: the name has a different value on line 1",
		`{"a": {"hunter2": 1, "hunter2": 2}}`: "line 1: an object in the value has a duplicate name",
		"{}\n{\"a\": \"hunter2\"}":            "line 2: text follows the JSON object",
		`["hunter2"]`:                         "line 1: expected a JSON object",
	} {
		entries, err := Parse([]byte(content), "")
		require.ErrorContains(t, err, expected, "%q", content)
		require.NotContains(t, err.Error(), "hunter2")
		require.Empty(t, entries)
	}
}

func TestSourcedExportIsLiteral(t *testing.T) {
	const value = "it's \"$(touch marker)\" `touch marker` $HOME \\ !\r\n'; touch marker; '\n"
	content, err := EncodeEnv([]Entry{{Name: "a;touch marker", Value: []byte(value)}}, VariableOptions{})
	require.NoError(t, err)
	command := exec.Command("sh", "-c", `. ./file; printf %s "$A_TOUCH_MARKER"`)
	command.Dir = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "file"), content, 0o600))
	output, err := command.CombinedOutput()
	require.NoError(t, err)
	require.Equal(t, value, string(output))
	require.NoFileExists(t, filepath.Join(command.Dir, "marker"))
}

func TestVariableNames(t *testing.T) {
	for name, expected := range map[string]string{"lower_1": "lower_1", "db/user-name": "DB_USER_NAME", "2fa": "_2FA", "é": "_"} {
		require.Equal(t, expected, ConvertToVariableName(name))
	}
	_, err := EncodeEnv([]Entry{{Name: "a-b"}, {Name: "A_B"}}, VariableOptions{})
	require.EqualError(t, err, `the keys "a-b" and "A_B" both map to the variable A_B`)
	_, err = EncodeEnv([]Entry{{Name: "a", Value: []byte("x\x00")}}, VariableOptions{})
	require.ErrorContains(t, err, "NUL")
}

// FuzzRoundTrip uses its input both as a file and as a value.
func FuzzRoundTrip(f *testing.F) {
	allBytes := make([]byte, 256)
	for index := range allBytes {
		allBytes[index] = byte(index)
	}
	for _, seed := range []string{"", "pw\n", "pw\r\n", "\r\r\n\r", `'\''`, "\uFEFF", `{"value":"x"}`, `{"a":9007199254740993,"b":1.10}`, "A=\"x\\n\"'y'", string(allBytes)} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		if _, err := Parse(value, ""); err != nil {
			require.Regexp(t, `^line \d+: `, err.Error())
		}
		entries := []Entry{{Name: "A", Value: value}}
		content, err := EncodeJSON(entries)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"A": string(value)}, parseValues(t, string(content)))
		content, err = EncodeEnv(entries, VariableOptions{})
		require.Equal(t, utf8.Valid(value) && !strings.Contains(string(value), "\x00"), err == nil)
		if err == nil {
			require.Equal(t, map[string]string{"A": string(value)}, parseValues(t, string(content)))
		}
	})
}
