package databases

import (
	"crypto/rand"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/core/credrotation"
)

var credentialCount = flag.Int("credential-count", 10000, "credentials in BenchmarkRotateAll")

// baselineConnectionCount is the rotator's default max_connections.
const baselineConnectionCount = 16

// BenchmarkRotateAll alternates between the server alone and `heptad rotator rotate --all`. It fails if the
// command reaches less than half of the server's rate.
func BenchmarkRotateAll(b *testing.B) {
	f, s := startFixture(b), startServer(b, "postgresql", false)
	f.saveConnection(b, s, s.address)
	var rotations []config.Rotation
	var usernames []string
	for index := range *credentialCount {
		rotations = append(rotations, s.buildRotation(fmt.Sprint("app", index)))
		usernames = append(usernames, rotations[index].Usernames...)
	}
	s.createUsers(b, usernames...)
	configPath := f.writeConfig(b, "", rotations...)
	measureRate := func(run func()) float64 {
		startTime := time.Now()
		run()
		return float64(len(rotations)) / time.Since(startTime).Seconds()
	}
	for b.Loop() {
		serverRate := measureRate(func() { s.changePasswordsDirectly(b, rotations) })
		rotatorRate := measureRate(func() { f.requireRotation(b, configPath, "--all", "--progress") })
		statusRate := measureRate(func() { require.Zero(b, f.runRotator("status", configPath).ExitStatus) })
		b.Logf("per second: server=%.0f rotator=%.0f ratio=%.2f status=%.0f", serverRate, rotatorRate, rotatorRate/serverRate, statusRate)
		if rotatorRate < serverRate/2 {
			b.Fail()
		}
	}
}

func (s *server) changePasswordsDirectly(b *testing.B, rotations []config.Rotation) {
	group, ctx := errgroup.WithContext(b.Context())
	for worker := range baselineConnectionCount {
		group.Go(func() error {
			connection, err := pgx.Connect(ctx, s.buildURL(s.address, administrator))
			for index := worker; err == nil && index < len(rotations); index += baselineConnectionCount {
				user := credrotation.Value{Username: rotations[index].Usernames[0], Password: rand.Text()}
				if _, err = connection.Exec(ctx, fmt.Sprintf("ALTER ROLE %s PASSWORD '%s'", user.Username, user.Password)); err == nil {
					err = s.logIn(ctx, user)
				}
			}
			if err != nil {
				return err
			}
			return connection.Close(ctx)
		})
	}
	require.NoError(b, group.Wait())
}
