package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/config"
)

func TestURLErrorsQuoteNoPassword(t *testing.T) {
	for _, name := range []string{config.EnginePostgreSQL, config.EngineMySQL, config.EngineRedis} {
		for _, connection := range []string{
			"hunter2", "https://admin:hunter2@db", name + ":admin:hunter2@db", name + "://admin:hunter2%@db",
			name + "://admin:12/hunter2@db", name + "://admin:12#hunter2@db", name + "://admin:hunter2@db?sslmode=hunter2&timeout=hunter2",
			name + "://admin:12?hunter2@db", name + "://admin:K@hunter2?a=b@db", "redis://hunter2@db",
		} {
			_, err := New(name, connection, 1)
			require.Error(t, err, connection)
			require.NotContains(t, err.Error(), "hunter2")
		}
	}
}

func TestDriverSplitsURLLikeRotator(t *testing.T) {
	for connection, expectedUsername := range map[string]string{
		"postgresql://admin:K@hunter2@127.0.0.1/app":                          "admin",
		"\ufeffpostgresql://admin:K%40hunter2@127.0.0.1/app\r\n":              "admin",
		"postgresql://admin@127.0.0.1/app?user=owner@site&password=K@hunter2": "owner@site",
		"postgresql://?host=127.0.0.1&user=admin&password=K%40hunter2":        "admin",
	} {
		created, err := New(config.EnginePostgreSQL, connection, 1)
		require.NoError(t, err, connection)
		settings := created.(*postgreSQLEngine).pool.Config().ConnConfig
		created.Close()
		expected := []string{expectedUsername, "K@hunter2", "127.0.0.1"}
		require.Equal(t, expected, []string{settings.User, settings.Password, settings.Host})
		require.Equal(t, expectedUsername, GetURLUsername(connection))
	}
}

func TestReplaceURLCredential(t *testing.T) {
	for connection, expected := range map[string]string{
		"postgres://old:x@db/app?sslmode=verify-full\n": "postgres://new:y@db/app?sslmode=verify-full",
		"postgresql://old:x@db:5432":                    "postgresql://new:y@db:5432/old",
		"rediss://:x@db":                                "rediss://new:y@db",
		"postgresql://old@db?password=x":                "",
		"mysql://db":                                    "",
	} {
		replaced, err := ReplaceURLCredential(connection, "new", "y")
		require.Equal(t, expected, replaced)
		require.Equal(t, expected == "", err != nil, connection)
	}
}

func FuzzReplaceURLCredential(f *testing.F) {
	f.Add("mysql://admin:secret@db:3306/app?tls=true", "a@b:/")
	f.Fuzz(func(t *testing.T, connection, username string) {
		if replaced, err := ReplaceURLCredential(connection, username, "password"); err == nil && username != "" {
			require.Equal(t, username, GetURLUsername(replaced))
		}
	})
}
