package importexport

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/base/redact"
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
	// errVaultPathEmpty is the engine's own 404. A proxy or a missing mount also answers with that status.
	errVaultPathEmpty = fmt.Errorf("%w: the path is empty", ErrVaultNotFound)
)

// VaultSource reads the keys under one path of a KV version 2 mount. It sends only GET requests.
type VaultSource struct {
	redact.Marker
	Transport http.RoundTripper
	Address   *url.URL
	Token     string
	// Namespace is a Vault Enterprise namespace, or empty.
	Namespace string
	Mount     string
	// Path is empty or ends with a slash.
	Path    string
	Timeout time.Duration

	// rateLimitMutex is held by the one request that repeats after status 429.
	rateLimitMutex sync.Mutex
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
		err := runConcurrently(ctx, VaultConcurrency, len(prefixes), func(ctx context.Context, index int) error {
			childNames, err := v.listChildren(ctx, prefixes[index])
			for _, child := range childNames {
				children[index] = append(children[index], prefixes[index]+child)
			}
			if errors.Is(err, errVaultPathEmpty) && prefixes[index] != "" { // Its keys were removed meanwhile.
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

// listChildren returns the names directly under prefix. A server may truncate a list without a marker, as OpenBao
// does, so it requests the names after the last one until none is new. Vault ignores that parameter.
func (v *VaultSource) listChildren(ctx context.Context, prefix string) ([]string, error) {
	var names []string
	isListed, query := map[string]bool{}, url.Values{"list": {"true"}}
	for len(names) <= maxVaultKeyCount { // ListNames refuses more.
		page, err := fetchData[struct{ Keys []string }](ctx, v, "metadata/"+v.Path+prefix, query.Encode())
		if errors.Is(err, errVaultPathEmpty) && len(names) > 0 {
			break
		}
		if err != nil {
			return nil, err
		}
		previousCount := len(names)
		for _, name := range page.Keys {
			if !isListed[name] {
				isListed[name] = true
				names = append(names, name)
			}
		}
		if len(names) == previousCount {
			break
		}
		query.Set("after", page.Keys[len(page.Keys)-1])
	}
	return names, nil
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

// fetchData returns the data member of the response for a path in the mount, also with
// ErrVaultNotFound. No error quotes a response.
func fetchData[Data any](ctx context.Context, source *VaultSource, path, query string) (data Data, err error) {
	target := *source.Address
	target.Path, target.RawQuery = strings.TrimSuffix(target.Path, "/")+"/v1/"+source.Mount+"/"+path, query
	answer, err := source.sendWithRetries(ctx, target.String())
	status, body := answer.status, answer.body
	var response struct {
		Data   *Data
		Errors []string
	}
	isDecoded := json.Unmarshal(body, &response) == nil
	if isDecoded && response.Data != nil {
		data = *response.Data
	}
	switch {
	case err != nil:
	case status == http.StatusForbidden:
		err = ErrVaultDenied
	case status == http.StatusNotFound && response.Errors != nil && len(response.Errors) == 0:
		err = errVaultPathEmpty
	case status == http.StatusNotFound:
		err = ErrVaultNotFound
	case status == http.StatusTooManyRequests:
		err = ErrVaultRateLimited
	case status != http.StatusOK:
		err = fmt.Errorf("status %d %s", status, http.StatusText(status))
	case !isDecoded || response.Data == nil:
		err = errors.New("the response is not one of a KV version 2 engine")
	default:
		return data, nil
	}
	return data, fmt.Errorf("%w: GET %s: %w", ErrVault, target.Redacted(), err)
}
