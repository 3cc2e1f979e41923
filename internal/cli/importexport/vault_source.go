package importexport

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
)

const (
	// VaultConcurrency is the number of requests to Vault in flight.
	VaultConcurrency      = 32
	maxVaultResponseBytes = 256 << 20
	maxVaultKeyCount      = 10_000_000
)

// Errors of a VaultSource.
var (
	// ErrVault matches every failed request to Vault.
	ErrVault         = errors.New("request to Vault")
	ErrVaultDenied   = errors.New("permission denied")
	ErrVaultNotFound = errors.New("not found")
	// ErrVaultRateLimited reports status 429 throughout maxRateLimitWait.
	ErrVaultRateLimited = errors.New("status 429 Too Many Requests")
	// ErrVaultPathEmpty is the engine's own 404. A proxy or a missing mount also answers with that status.
	ErrVaultPathEmpty = fmt.Errorf("%w: the path is empty", ErrVaultNotFound)
)

// VaultSource reads the keys under one path of a KV mount. It sends only GET requests.
type VaultSource struct {
	*VaultClient
	Mount string
	// Path is empty or ends with a slash.
	Path       string
	IsVersion1 bool
}

// DetectVersion sets IsVersion1 from the mount's description, which every token with access to the mount may read. A
// server without that route counts as version 2.
func (v *VaultSource) DetectVersion(ctx context.Context) error {
	mount, err := FetchVaultData[VaultMount](ctx, v.VaultClient, "sys/internal/ui/mounts/"+v.Mount, "", nil)
	switch {
	case errors.Is(err, ErrVaultNotFound) || errors.Is(err, ErrVaultDenied): // The list reports it.
		return nil
	case err != nil:
		return err
	}
	v.IsVersion1, err = mount.IsKVVersion1(v.Mount)
	return err
}

// VaultMount describes a secrets engine or an auth method.
type VaultMount struct {
	Type, Accessor string
	Options        map[string]string
	// Config has the mount's own TTLs of tokens and leases, or 0 for the server's.
	Config struct {
		DefaultLeaseSeconds int64 `json:"default_lease_ttl"`
		MaxLeaseSeconds     int64 `json:"max_lease_ttl"`
	}
}

// IsKVVersion1 returns client.ErrInvalid unless the mount at path is a KV engine.
func (m VaultMount) IsKVVersion1(path string) (bool, error) {
	if m.Type != "kv" && m.Type != "generic" {
		return false, fmt.Errorf("%w: Vault's mount %s has the type %.40q, expected kv", client.ErrInvalid, path, m.Type)
	}
	return m.Options["version"] != "2", nil
}

// vaultSettings is the configuration of a mount or of a key.
type vaultSettings struct {
	MaxVersions        uint32        `json:"max_versions"`
	CASRequired        bool          `json:"cas_required"`
	DeleteVersionAfter vaultDuration `json:"delete_version_after"`
}

type vaultDuration time.Duration

func (d *vaultDuration) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	*d = vaultDuration(duration)
	return err
}

// vaultTime is the zero time for an empty string.
type vaultTime struct{ value time.Time }

func (t *vaultTime) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		return nil
	}
	return t.value.UnmarshalText(text)
}

type vaultVersion struct {
	DeletionTime vaultTime `json:"deletion_time"`
	IsDestroyed  bool      `json:"destroyed"`
}

type vaultMetadata struct {
	vaultSettings
	CreatedTime    string                  `json:"created_time"`
	CurrentVersion uint64                  `json:"current_version"`
	CustomMetadata map[string]string       `json:"custom_metadata"`
	Versions       map[uint64]vaultVersion `json:"versions"`
}

// inheritSettings applies a mount's settings to a key as Vault does, since Heptad has them only per key.
func (s *vaultSettings) inheritSettings(mount vaultSettings) {
	s.MaxVersions, s.CASRequired = max(s.MaxVersions, mount.MaxVersions), s.CASRequired || mount.CASRequired
	if mount.DeleteVersionAfter != 0 {
		s.DeleteVersionAfter = max(0, min(cmp.Or(s.DeleteVersionAfter, mount.DeleteVersionAfter), mount.DeleteVersionAfter))
	}
}

// ListNames returns the name of every key, relative to Path and in byte order.
func (v *VaultSource) ListNames(ctx context.Context) ([]string, error) {
	var names []string
	for prefixes := []string{""}; len(prefixes) > 0; {
		children := make([][]string, len(prefixes))
		err := RunConcurrently(ctx, VaultConcurrency, len(prefixes), func(ctx context.Context, index int) error {
			childNames, err := v.listChildren(ctx, prefixes[index])
			for _, child := range childNames {
				children[index] = append(children[index], prefixes[index]+child)
			}
			if errors.Is(err, ErrVaultPathEmpty) && prefixes[index] != "" { // Its keys were removed meanwhile.
				return nil
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		prefixes = nil
		for _, name := range slices.Concat(children...) {
			// An overlong prefix ends the recursion, and is then refused as a name.
			if strings.HasSuffix(name, "/") && len(name) <= client.MaxKeyBytes {
				prefixes = append(prefixes, name)
			} else {
				names = append(names, name)
			}
		}
		if len(names)+len(prefixes) > maxVaultKeyCount {
			return nil, fmt.Errorf("the path has over %d keys; import its subpaths separately", maxVaultKeyCount)
		}
	}
	slices.Sort(names)
	return names, nil
}

// listChildren returns the names directly under prefix.
func (v *VaultSource) listChildren(ctx context.Context, prefix string) ([]string, error) {
	if v.IsVersion1 {
		return v.ListPath(ctx, v.Mount+"/"+v.Path+prefix)
	}
	return v.ListPath(ctx, v.Mount+"/metadata/"+v.Path+prefix)
}

// fetchObject returns nil for a version that is deleted or destroyed. A 404 alone does not show that:
// either its body or state, which is from the key's metadata, must agree.
func (v *VaultSource) fetchObject(ctx context.Context, name string, version uint64, state vaultVersion) ([]byte, error) {
	secret, err := fetchData[struct {
		Data     json.RawMessage
		Metadata vaultVersion
	}](ctx, v, "data/"+v.Path+name, "version="+strconv.FormatUint(version, 10))
	wasDeleted := !state.DeletionTime.value.IsZero() && state.DeletionTime.value.Before(time.Now())
	if errors.Is(err, ErrVaultNotFound) && (wasDeleted || secret.Metadata != vaultVersion{}) {
		return nil, nil
	}
	if err == nil && secret.Data == nil {
		err = fmt.Errorf("%w: version %d of %q has no data member", ErrVault, version, name)
	}
	return secret.Data, err
}

// fetchData is FetchVaultData for a GET of a path in the mount.
func fetchData[Data any](ctx context.Context, source *VaultSource, path, query string) (Data, error) {
	return FetchVaultData[Data](ctx, source.VaultClient, source.Mount+"/"+path, query, nil)
}
