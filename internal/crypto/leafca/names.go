package leafca

import (
	"cmp"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

const (
	maxHostnameBytes = 253
	// MaxNameCount bounds the alternative names of one certificate.
	MaxNameCount = 1000
)

var (
	hostnamePattern = regexp.MustCompile(`^(([a-zA-Z0-9]([a-zA-Z0-9-]{0,61}[a-zA-Z0-9])?)(\.|$))+$`)

	alternativeNamesID = asn1.ObjectIdentifier{2, 5, 29, 17}
	userID             = asn1.ObjectIdentifier{0, 9, 2342, 19200300, 100, 1, 1}
)

// Names holds the names that a caller requests. Alternatives are DNS names and email addresses.
type Names struct {
	CommonName                      string
	Alternatives, IPAddresses, URIs []string
	// ExcludesCommonName keeps CommonName out of the alternative names.
	ExcludesCommonName bool
}

func isHostname(name string) bool {
	return len(name) <= maxHostnameBytes && hostnamePattern.MatchString(name)
}

func isDNSName(name string) bool { return isHostname(strings.TrimPrefix(name, "*.")) }

// matchesGlob reports whether text equals pattern, with any text in place of each "*".
func matchesGlob(pattern, text string) bool {
	parts := strings.Split(pattern, "*")
	rest, isMatch := strings.CutPrefix(text, parts[0])
	if len(parts) == 1 {
		return isMatch && rest == ""
	}
	for _, part := range parts[1 : len(parts)-1] {
		if isMatch {
			_, rest, isMatch = strings.Cut(rest, part)
		}
	}
	return isMatch && strings.HasSuffix(rest, parts[len(parts)-1])
}

// allowsName reports whether a certificate may have name, as a DNS name, an email address or a common name.
func (r *Role) allowsName(name string) bool {
	host := name[strings.IndexByte(name, '@')+1:]
	base, isWildcard := strings.CutPrefix(host, "*.")
	switch {
	case strings.ContainsAny(base, "*@"), isWildcard && (host != name || !r.AllowsWildcards):
		return false
	case r.EnforcesHostnames && !isHostname(base):
		return false
	}
	isBelow := func(domain string) bool {
		return r.AllowsSubdomains && (strings.HasSuffix(base, "."+domain) || (isWildcard && strings.EqualFold(base, domain)))
	}
	isLocal := func(domain string) bool { return base == domain || isBelow(domain) }
	if r.AllowsAnyName || (r.AllowsLocalhost && (isLocal("localhost") || isLocal("localdomain"))) {
		return true
	}
	return slices.ContainsFunc(r.AllowedDomains, func(domain string) bool {
		isBare := r.AllowsBareDomains && (strings.EqualFold(name, domain) || strings.EqualFold(host, domain))
		isGlob := r.AllowsGlobDomains && strings.Contains(domain, "*") &&
			matchesGlob(strings.ToLower(domain), strings.ToLower(name))
		return domain != "" && (isBare || isGlob || isBelow(domain))
	})
}

func (r *Role) checkCommonName(name string) error {
	kind := "hostname"
	if strings.Contains(name, "@") {
		kind = "email"
	}
	hasKind := len(r.CommonNameKinds) == 0 || slices.Contains(r.CommonNameKinds, kind)
	switch {
	case name == "" && r.RequiresCommonName:
		return errors.New("the common_name field is required")
	case name == "" || slices.Equal(r.CommonNameKinds, []string{"disabled"}) || (hasKind && r.allowsName(name)):
		return nil
	}
	return fmt.Errorf("common name %.300q not allowed by this role", name)
}

// mergeCSR returns requested with the names of csr that the role prefers, and reports whether that drops any.
func (r *Role) mergeCSR(requested Names, csr *x509.CertificateRequest) (names Names, dropsName bool, _ error) {
	hasUserID := slices.ContainsFunc(csr.Subject.Names, func(attribute pkix.AttributeTypeAndValue) bool {
		return attribute.Type.Equal(userID)
	})
	if csr.Subject.SerialNumber != "" || hasUserID {
		return names, false, errors.New("a serial number or user ID in the CSR's subject is not supported")
	}
	if names = requested; r.UsesCSRCommonName {
		names.CommonName = cmp.Or(csr.Subject.CommonName, requested.CommonName)
	}
	if r.UsesCSRAlternatives {
		if err := checkCSRAlternatives(csr); err != nil {
			return names, false, err
		}
		names.Alternatives, names.IPAddresses, names.URIs = slices.Concat(csr.DNSNames, csr.EmailAddresses), nil, nil
		for _, address := range csr.IPAddresses {
			names.IPAddresses = append(names.IPAddresses, address.String())
		}
		for _, uri := range csr.URIs {
			names.URIs = append(names.URIs, uri.String())
		}
	}
	isKept := map[string]bool{"": true}
	for _, name := range names.listAll() {
		isKept[name] = true
	}
	return names, slices.ContainsFunc(requested.listAll(), func(name string) bool { return !isKept[name] }), nil
}

func (n *Names) listAll() []string {
	return slices.Concat([]string{n.CommonName}, n.Alternatives, n.IPAddresses, n.URIs)
}

// checkCSRAlternatives returns an error for the kinds of alternative names that crypto/x509 skips.
func checkCSRAlternatives(csr *x509.CertificateRequest) error {
	parsedCount := len(csr.DNSNames) + len(csr.EmailAddresses) + len(csr.IPAddresses) + len(csr.URIs)
	for _, extension := range csr.Extensions {
		if !extension.Id.Equal(alternativeNamesID) {
			continue
		}
		var names []asn1.RawValue
		if _, err := asn1.Unmarshal(extension.Value, &names); err != nil || len(names) != parsedCount {
			return errors.New("the CSR has an alternative name that is no DNS name, email address, IP address or URI")
		}
	}
	return nil
}

// addNames gives template the names, if the role allows them all.
func (r *Role) addNames(template *x509.Certificate, names Names) error {
	if count := len(names.Alternatives) + len(names.IPAddresses) + len(names.URIs); count > MaxNameCount {
		return fmt.Errorf("%d alternative names, expected at most %d", count, MaxNameCount)
	}
	if err := r.checkCommonName(names.CommonName); err != nil {
		return err
	}
	template.Subject = pkix.Name{
		CommonName: names.CommonName, Country: r.Country, Organization: r.Organization, Locality: r.Locality,
		OrganizationalUnit: r.OrganizationalUnit, Province: r.Province, StreetAddress: r.StreetAddress,
		PostalCode: r.PostalCode,
	}
	alternatives := slices.Clone(names.Alternatives)
	if name := names.CommonName; !names.ExcludesCommonName && (isDNSName(name) || strings.Contains(name, "@")) {
		alternatives = append(alternatives, name)
	}
	slices.Sort(alternatives)
	for _, name := range slices.Compact(alternatives) {
		switch isEmail := strings.Contains(name, "@"); {
		case !r.allowsName(name) || (!isEmail && !isDNSName(name)):
			return fmt.Errorf("subject alternate name %.300q not allowed by this role", name)
		case isEmail:
			template.EmailAddresses = append(template.EmailAddresses, name)
		default:
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	return r.addAddresses(template, names)
}

func (r *Role) addAddresses(template *x509.Certificate, names Names) error {
	for _, text := range names.IPAddresses {
		address, err := netip.ParseAddr(text)
		if err != nil || address.Zone() != "" || !r.AllowsIPAddresses {
			return fmt.Errorf("IP address %.80q is invalid, or not allowed by this role", text)
		}
		template.IPAddresses = append(template.IPAddresses, address.AsSlice())
	}
	for _, text := range names.URIs {
		uri, err := url.Parse(text)
		// The certificate gets the serialized form, which can differ from text.
		isAllowed := func(pattern string) bool { return matchesGlob(pattern, text) && matchesGlob(pattern, uri.String()) }
		if err != nil || !slices.ContainsFunc(r.AllowedURIs, isAllowed) {
			return fmt.Errorf("URI %.300q is invalid, or not allowed by this role", text)
		}
		template.URIs = append(template.URIs, uri)
	}
	return nil
}
