package rotator

import (
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

// CheckSharedUsers returns config.ErrInvalid if one of credentials changes a user that another connection_key with the
// same server's address needs, for a rotation or as its administrator. Each would end the other's password.
func CheckSharedUsers(ctx context.Context, credentials []*Credential) error {
	if len(credentials) == 0 { // The configuration has only lease_namespaces.
		return nil
	}
	databases := slices.DeleteFunc(slices.Clone(credentials[0].rotator.databases), func(d *database) bool {
		return d.credentials[0].Engine == config.EngineCommand
	})
	if len(databases) < 2 {
		return nil
	}
	connections := make([]string, len(databases))
	err := runConcurrently(ctx, databases, maxConcurrentReads, func(ctx context.Context, index int, d *database) error {
		first := d.credentials[0]
		ctx, cancel := context.WithTimeout(ctx, first.rotator.readTimeout)
		defer cancel()
		secret, err := first.readOptionalVersion(ctx, first.ConnectionKey, 0)
		connections[index] = string(secret.Value)
		return err
	})
	if err != nil {
		return err
	}
	type user struct{ address, name string }
	// owners lists the databases that need each user, and changedUsers the users that each credential changes.
	owners, changedUsers := map[user][]*database{}, map[*Credential][]user{}
	for index, d := range databases {
		address := engine.GetURLAddress(connections[index])
		if address == "" { // Its own rotations report the unusable connection_key.
			continue
		}
		administrator := user{address, engine.GetURLUsername(connections[index])}
		owners[administrator] = append(owners[administrator], d)
		for _, c := range d.credentials {
			if len(c.Usernames) == 0 {
				changedUsers[c] = []user{administrator}
			}
			for _, name := range c.Usernames {
				changed := user{address, name}
				owners[changed], changedUsers[c] = append(owners[changed], d), append(changedUsers[c], changed)
			}
		}
	}
	for _, c := range credentials {
		for _, changed := range changedUsers[c] {
			if index := slices.IndexFunc(owners[changed], func(d *database) bool { return d != c.database }); index >= 0 {
				return c.newFieldError("usernames", fmt.Errorf("%q at %s is also a user of the connection_key %s",
					changed.name, changed.address, owners[changed][index].credentials[0].ConnectionKey))
			}
		}
	}
	return nil
}
