package transport

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A wire version covers what passes between the two ends of one connection. Whatever is forwarded, stored or compared
// among members changes only with the protocol version, in package rules. A release that keeps its predecessor's
// versions in both ranges lets companies upgrade one process at a time.
const (
	// MinWireVersion and MaxWireVersion are those of the peer and issuer protocols.
	MinWireVersion = 4
	MaxWireVersion = 4
	// These are those of the client, gateway and link protocols.
	minClientWireVersion = 5
	maxClientWireVersion = 5
)

// GetClientWireVersions returns the range that hosts, gateways and a replica's client port speak.
func GetClientWireVersions() (oldest, newest int) {
	versions := ClientProtocol.getVersions()
	return versions.oldest, versions.newest
}

// A server can select only an ALPN name that the dialer offers. So a dialer also offers these two, with which a server
// reports the side that needs an upgrade.
const (
	dialerTooOldName = "heptad-dialer-too-old"
	serverTooOldName = "heptad-server-too-old"
)

// versionRange is the wire versions from oldest through newest.
type versionRange struct{ oldest, newest int }

// getVersions returns the wire versions that this build speaks in the protocol.
func (p Protocol) getVersions() versionRange {
	if p == ClientProtocol || p == GatewayProtocol || p == LinkProtocol {
		return versionRange{oldest: minClientWireVersion, newest: maxClientWireVersion}
	}
	return versionRange{oldest: MinWireVersion, newest: MaxWireVersion}
}

func (r versionRange) String() string {
	if r.oldest == r.newest {
		return fmt.Sprintf("wire version %d", r.oldest)
	}
	return fmt.Sprintf("wire versions %d to %d", r.oldest, r.newest)
}

// BuildName returns the ALPN name of the protocol at a wire version.
func (p Protocol) BuildName(version int) string { return string(p) + "/" + strconv.Itoa(version) }

// parseName is the inverse of BuildName. The version is 0 for any other text.
func parseName(name string) (Protocol, int) {
	protocol, digits, _ := strings.Cut(name, "/")
	version, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || Protocol(protocol).BuildName(int(version)) != name {
		return "", 0
	}
	return Protocol(protocol), int(version)
}

// buildOffer returns a dialer's ALPN names.
func (r versionRange) buildOffer(protocol Protocol) (names []string) {
	for version := r.newest; version >= r.oldest; version-- {
		names = append(names, protocol.BuildName(version))
	}
	return append(names, dialerTooOldName, serverTooOldName)
}

// selectName returns the offered name of one of protocols with the newest common version. Without one, it returns
// ErrWrongProtocol and the name that tells the dialer why, which is "" if the dialer offers no such name.
func (r versionRange) selectName(protocols []Protocol, offer []string) (string, error) {
	var selectedName string
	var selectedVersion, newestOffered int
	for _, name := range offer {
		protocol, version := parseName(name)
		if !slices.Contains(protocols, protocol) {
			continue
		}
		newestOffered = max(newestOffered, version)
		if r.oldest <= version && version <= r.newest && version > selectedVersion {
			selectedName, selectedVersion = name, version
		}
	}
	switch {
	case selectedName != "":
		return selectedName, nil
	case newestOffered == 0:
		return "", fmt.Errorf("%w: the dialer offers none of %v", ErrWrongProtocol, protocols)
	}
	reason, remedy := serverTooOldName, "upgrade this process"
	if newestOffered < r.oldest {
		reason, remedy = dialerTooOldName, "upgrade the dialer"
	}
	if !slices.Contains(offer, reason) {
		reason = ""
	}
	return reason, fmt.Errorf("%w: the dialer has wire version %d and this process has %s; %s", ErrWrongProtocol, newestOffered, r, remedy)
}

// checkSelection returns ErrWrongProtocol unless the server has selected protocol. crypto/tls has checked that
// selectedName is empty or was offered.
func (r versionRange) checkSelection(protocol Protocol, selectedName string) error {
	if selected, _ := parseName(selectedName); selected == protocol {
		return nil
	}
	switch selectedName {
	case dialerTooOldName:
		return fmt.Errorf("%w: the server needs a later version than this process's %s; upgrade this process", ErrWrongProtocol, r)
	case serverTooOldName:
		return fmt.Errorf("%w: the server has only earlier versions than this process's %s; upgrade the server", ErrWrongProtocol, r)
	default:
		return fmt.Errorf("%w: the server is v0.3.0 or earlier, or its address does not serve %s", ErrWrongProtocol, protocol)
	}
}

// GetProtocol returns the protocol that the handshake has selected.
func (c *Conn) GetProtocol() Protocol {
	protocol, _ := parseName(c.tls.ConnectionState().NegotiatedProtocol)
	return protocol
}

// GetWireVersion returns the newest wire version that both ends speak.
func (c *Conn) GetWireVersion() int {
	_, version := parseName(c.tls.ConnectionState().NegotiatedProtocol)
	return version
}
