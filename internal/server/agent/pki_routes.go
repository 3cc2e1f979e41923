package agent

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/leafca"
)

var pkiRoutes = map[string]methodTable{
	"issue": {http.MethodPut: func(c *call) error { return c.issueCertificate("issue") }},
	"sign":  {http.MethodPut: func(c *call) error { return c.issueCertificate("sign") }},
}

func newPKIRouteError(section string) error {
	return newBadRequestError("the agent has no such route of the PKI engine: %.80q, expected issue/ROLE, sign/ROLE, "+
		"ca, ca/pem, ca_chain, cert/ca or cert/ca_chain", section)
}

// certificateFormat describes the encoding of a response.
type certificateFormat struct {
	// name is pem, der or pem_bundle.
	name                 string
	isPKCS8, omitsAnchor bool
}

func (f certificateFormat) encodeBlock(block *pem.Block) string {
	if f.name == "der" {
		return base64.StdEncoding.EncodeToString(block.Bytes)
	}
	return string(bytes.TrimSpace(pem.EncodeToMemory(block)))
}

func (f certificateFormat) encodeChain(chain ...*x509.Certificate) (texts []string) {
	for _, certificate := range chain {
		if !f.omitsAnchor || !bytes.Equal(certificate.RawIssuer, certificate.RawSubject) || !certificate.IsCA {
			texts = append(texts, f.encodeBlock(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}))
		}
	}
	return texts
}

// takeCertificateRequest takes all parameters of issue or sign.
func (c *call) takeCertificateRequest(section string) (request leafca.Request, format certificateFormat, _ error) {
	p := &c.parameters
	p.takeValue("common_name", &request.CommonName, "a string")
	request.Alternatives, request.IPAddresses = p.takeStrings("alt_names"), p.takeStrings("ip_sans")
	request.URIs, request.ExcludesCommonName = p.takeStrings("uri_sans"), getOrZero(p.takeBoolean("exclude_cn_from_sans"))
	request.TTL = getOrZero(p.takeDuration("ttl"))
	if section == "sign" {
		if p.takeValue("csr", &request.CSR, "a string"); request.CSR == "" {
			p.rejectField("csr", "a certificate request in PEM")
		}
	}
	format = certificateFormat{
		name:        p.takeChoice("format", "pem", "der", "pem_bundle"),
		isPKCS8:     p.takeChoice("private_key_format", "der", "pem", "pkcs8") == "pkcs8",
		omitsAnchor: getOrZero(p.takeBoolean("remove_roots_from_chain")),
	}
	p.takeChoice("issuer_ref", "default")
	p.takeChoice("name", c.path) // Some clients repeat the role.
	p.takeChoice("role", c.path)
	return request, format, p.checkAllTaken()
}

// issueCertificate answers section, which is issue or sign, for the role c.path.
func (c *call) issueCertificate(section string) error {
	request, format, err := c.takeCertificateRequest(section)
	if err != nil {
		return err
	}
	roleName := leafca.RolePrefix + c.path
	secret, err := c.readEngineMaterial(section+"/"+c.path, roleName)
	if errors.Is(err, errNoMaterial) {
		return newBadRequestError("unknown role: %s has no value", c.mount.getMaterialKey(roleName))
	}
	if err != nil {
		return err
	}
	role, err := leafca.ParseRole(secret.Value)
	if err != nil {
		return newBadRequestError("%s: %v", c.mount.getMaterialKey(roleName), err)
	}
	authority, err := c.readAuthority()
	if err != nil {
		return err
	}
	leaf, err := authority.Issue(role, request, time.Now())
	if err != nil {
		return newBadRequestError("%v", err)
	}
	return c.sendCertificate(leaf, role, authority.Chain, format)
}

func (c *call) readAuthority() (*leafca.Authority, error) {
	session, err := c.agent.engine.getSession()
	if err != nil {
		return nil, err
	}
	key := c.mount.getMaterialKey(leafca.CAName)
	secret, err := session.Get(c.ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return nil, newBadRequestError("the mount has no CA: %s has no value; `heptad pki put` saves one", key)
	}
	if err != nil {
		return nil, convertEngineError(err)
	}
	authority, err := leafca.ParseAuthority(secret.Value)
	if err != nil {
		return nil, newBadRequestError("%s: %v", key, err)
	}
	return authority, nil
}

// formatOctets returns Vault's form of a serial number or a key ID.
func formatOctets(octets []byte) string {
	return strings.ReplaceAll(fmt.Sprintf("% x", octets), " ", ":")
}

func (c *call) sendCertificate(
	leaf leafca.Leaf, role *leafca.Role, chain []*x509.Certificate, format certificateFormat,
) error {
	certificate, serialNumber := leaf.Certificate, formatOctets(leaf.Certificate.SerialNumber.Bytes())
	bundle := format.encodeChain(slices.Concat([]*x509.Certificate{certificate}, chain)...)
	data := map[string]any{
		"certificate": bundle[0], "ca_chain": bundle[1:], "serial_number": serialNumber,
		"issuing_ca": certificateFormat{name: format.name}.encodeChain(chain[0])[0],
		"expiration": certificate.NotAfter.Unix(), "authority_key_id": formatOctets(certificate.AuthorityKeyId),
	}
	if leaf.PrivateKey != nil {
		block, err := leafca.EncodePrivateKey(leaf.PrivateKey, format.isPKCS8)
		if err != nil {
			return err
		}
		bundle = slices.Concat([]string{format.encodeBlock(block)}, bundle)
		data["private_key"], data["private_key_type"] = bundle[0], role.KeyType
	}
	if format.name == "pem_bundle" {
		data["certificate"] = strings.Join(bundle, "\n")
	}
	// The audit log has the caller and the role, and no replica sees the certificate.
	c.agent.logger.Info("issued a certificate", "mount", c.mount.path, "role", c.path, "caller", c.session.GetID(),
		"serial_number", serialNumber, "common_name", certificate.Subject.CommonName, "not_after", certificate.NotAfter)
	c.warnings = append(c.warnings, leaf.Warnings...)
	return c.sendData(data)
}
