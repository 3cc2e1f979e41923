package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/client"
)

func TestFieldComesFromTheStoredObject(t *testing.T) {
	for value, name := range map[string]string{
		`{"password":"hunter2"}` + "\n": "password", "\uFEFF {\r\n\"password\": \"hunter2\"}\r\n": "password",
		`{"value":"hunter2"}`: "value", "hunter2": "value",
	} {
		field, err := selectField([]byte(value), name)
		require.NoError(t, err, value)
		require.Equal(t, "hunter2", string(field), value)
	}
	const file = `{"password":"hunter2"}` + "\n"
	field, err := selectField([]byte(file), "value")
	require.NoError(t, err)
	require.Equal(t, file, string(field), "a Vault client stores a file so")
	_, err = selectField([]byte(`{"value":"inner"}`+"\n"), "value")
	require.ErrorContains(t, err, "the whole file")
	_, err = selectField([]byte(file), "user")
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = selectField([]byte(`{"value":"a","value":"b"}`), "value")
	require.ErrorContains(t, err, "duplicate name")
}
