package delivery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/cli/secretfile"
)

func TestObjectWithoutFieldsIsNoValue(t *testing.T) {
	environment := &Environment{VariableOptions: secretfile.VariableOptions{SplitsFields: true}}
	_, err := environment.Apply(Update{IsComplete: true, Entries: []secretfile.Entry{{Name: "db", Value: []byte("{}")}}})
	require.ErrorIs(t, err, ErrNoValue)
}
