package simulator

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/x509"
	"encoding/asn1"
	"math"
	"math/big"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/state"
	"github.com/rivenmoor/heptad/internal/wire"
)

const (
	maliciousBlockCount        = 12
	maliciousRequestsPerBlock  = 8
	maliciousNamespaceName     = "extreme"
	ordinaryValueProbability   = 0.7
	ordinaryOperatorPercentage = 60
)

// maliciousCompany signs well-formed requests whose certificates, keys and fields are extreme. It fills
// operations by reflection, so it also covers fields that are added later.
type maliciousCompany struct {
	random       random
	clusterID    wire.Digest
	company      *pkitest.Company
	now          time.Time
	requestCount uint64
}

func (m *maliciousCompany) getNamespace() string {
	return m.company.Name + "/" + maliciousNamespaceName
}

func (m *maliciousCompany) buildBlock(head state.Head, decisionCounter uint64) *operation.Block {
	m.now = time.Unix(0, head.Time).Add(drawElement(m.random, 0, time.Second, time.Second, time.Hour, 400*24*time.Hour))
	var requests []*operation.Request
	if m.requestCount == 0 {
		requests = append(requests, m.signRequest(m.company.Operator.Credential, &wire.RequestBody{Transaction: m.encodeSetUp()}))
	}
	for range maliciousRequestsPerBlock {
		signer, body := m.company.Operator.Credential, &wire.RequestBody{}
		if m.random.IntN(100) >= ordinaryOperatorPercentage {
			signer = m.drawCredential(drawElement(m.random, pki.RoleOperator, pki.RoleOperator, pki.RoleWorkload, pki.RoleIssuer))
		}
		switch entry, command := (&wire.Operation{}), (&wire.MembershipCommand{}); m.random.IntN(8) {
		case 0:
			body.MembershipCommand = m.drawApproval(head, decisionCounter, m.drawCredential(pki.RoleOperator))
		case 1:
			m.fillMessage(command.ProtoReflect())
			body.MembershipCommand = wire.Encode(command)
		case 2:
			key := envelope.SignWrappingKey(m.drawCredential(pki.RoleIssuer), drawElement(m.random, m.company.IssuerWrappingKey.GetPublicKey(), m.company.RecoveryWrappingKey.GetPublicKey(), make([]byte, 32)))
			entry.Kind = &wire.Operation_PublishWrappingKeys{PublishWrappingKeys: &wire.PublishWrappingKeys{IssuerKey: key}}
			body.Transaction = wire.Encode(&wire.Transaction{Operations: []*wire.Operation{entry}})
		default:
			m.fillMessage(entry.ProtoReflect())
			body.Transaction = wire.Encode(&wire.Transaction{Operations: []*wire.Operation{entry}})
		}
		requests = append(requests, m.signRequest(signer, body))
	}
	// Few drawn credentials are valid, so only an approval by the real operator reliably reaches the checks of its change.
	operator := m.company.Operator.Credential
	requests = append(requests, m.signRequest(operator, &wire.RequestBody{MembershipCommand: m.drawApproval(head, decisionCounter, operator)}))
	return operation.NewBlock(operation.BlockHeader{Rules: rules.Current, Epoch: head.Epoch.Number, Sequence: head.Sequence + 1, Parent: head.Digest, Time: m.now.UnixNano()}, requests)
}

// drawApproval returns an encoded command that approves a random change.
func (m *maliciousCompany) drawApproval(head state.Head, decisionCounter uint64, approver membership.Credential) []byte {
	change := &wire.ClusterChange{}
	m.fillMessage(change.ProtoReflect())
	approve := &wire.Approve{DecisionCounter: decisionCounter, Change: wire.Encode(change)}
	approve.Approval = head.Epoch.SignApproval(m.clusterID, approve.Change, approver)
	return wire.Encode(&wire.MembershipCommand{Kind: &wire.MembershipCommand_Approve{Approve: approve}})
}

// encodeSetUp returns a transaction that gives the later operations a namespace and a key to work on.
func (m *maliciousCompany) encodeSetUp() []byte {
	install := &wire.InstallDataKey{Namespace: m.getNamespace(), AccessVersion: 1, Commitment: make([]byte, 32)}
	for _, isRecovery := range []bool{false, true} {
		install.Wraps = append(install.Wraps, &wire.KeyWrap{DataKeyVersion: 1, Company: m.company.Name, IsRecovery: isRecovery, Ciphertext: []byte("wrap")})
	}
	return wire.Encode(&wire.Transaction{Operations: []*wire.Operation{
		{Kind: &wire.Operation_CreateNamespace{CreateNamespace: &wire.CreateNamespace{Namespace: m.getNamespace()}}},
		{Kind: &wire.Operation_InstallDataKey{InstallDataKey: install}},
		{Kind: &wire.Operation_Put{Put: &wire.Put{Key: m.getNamespace() + "/key", Ciphertext: []byte("value"), DataKeyVersion: 1}}},
	}})
}

func (m *maliciousCompany) signRequest(signer membership.Credential, body *wire.RequestBody) *operation.Request {
	m.requestCount++
	body.SignerChain, body.SessionId, body.RequestNumber = signer.Chain, bytes.Repeat([]byte{0xff}, operation.SessionIDSize), m.requestCount
	if body.DeadlineNs = m.now.Add(time.Minute).UnixNano(); m.requestCount > 1 && m.random.drawBool(0.05) {
		body.DeadlineNs = m.drawInteger()
	}
	return operation.SignRequest(m.clusterID, signer.Signer, body)
}

func (m *maliciousCompany) drawCredential(role pki.Role) membership.Credential {
	r, root := m.random, m.company.GetExternalRoot()
	setValidity := func(template *x509.Certificate) {
		template.NotBefore = drawElement(r, time.Time{}, time.Time{}.Add(-time.Hour), time.Unix(0, 0), m.now, m.now.Add(-time.Hour))
		template.NotAfter = drawElement(r, time.Time{}, m.now.Add(time.Second), m.now.Add(time.Hour), time.Unix(0, math.MaxInt64).Add(time.Hour), time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC))
	}
	authority := root
	for range drawElement(r, 0, 0, 0, 1, 1, wire.MaxChainLength-1) {
		authority = authority.CreateAuthority(drawElement(r, "issuer", "issuer", "external", "other"), m.company.GenerateKey(), setValidity)
	}
	credential := authority.Issue(role, drawElement(r, "admin", "admin", "admin", strings.Repeat("a", pki.MaxNameBytes)), setValidity).Credential
	switch certificates := &credential.Chain.Certificates; {
	case authority == root && r.drawBool(0.2):
		m.addZoneOffset((*certificates)[0])
	case len(*certificates) < wire.MaxChainLength && r.drawBool(0.1):
		largeKey := &rsa.PublicKey{N: new(big.Int).SetBit(big.NewInt(1), drawElement(r, 511, 27999), 1), E: math.MaxInt32}
		*certificates = append(*certificates, root.Certify(largeKey)[0])
	}
	return credential
}

// addZoneOffset replaces a zero NotBefore, in a certificate that the root signed, by a time in 1960 with a UTC offset.
func (m *maliciousCompany) addZoneOffset(der []byte) {
	const zeroTime, offsetTime = "\x18\x0f00010101000000Z", "\x17\x0f6007010200+0200"
	copy(der, bytes.Replace(der, []byte(zeroTime), []byte(offsetTime), 1))
	var certificate struct{ Content asn1.RawValue }
	if _, err := asn1.Unmarshal(der, &certificate); err != nil {
		panic(err)
	}
	copy(der[len(der)-ed25519.SignatureSize:], ed25519.Sign(m.company.Root.GetKeyPair().PrivateKey.(ed25519.PrivateKey), certificate.Content.FullBytes))
}

// fillMessage sets one field of each oneof, and most other fields.
func (m *maliciousCompany) fillMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for _, index := range m.random.Perm(fields.Len()) {
		switch field := fields.Get(index); {
		case field.HasOptionalKeyword() && m.random.drawBool(ordinaryValueProbability):
		case field.IsList():
			list := message.Mutable(field).List()
			for range drawElement(m.random, 0, 1, 1, 3) {
				list.Append(m.drawValue(field, list.NewElement()))
			}
		default:
			message.Set(field, m.drawValue(field, message.NewField(field)))
		}
	}
}

func (m *maliciousCompany) drawValue(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
	switch value.Interface().(type) {
	case protoreflect.Message:
		m.fillMessage(value.Message())
		return value
	case string:
		return protoreflect.ValueOf(m.drawString(string(field.Name())))
	case []byte:
		return protoreflect.ValueOf(bytes.Repeat([]byte{0xff}, drawElement(m.random, 0, 1, 32, 32, wire.MaxWrapBytes+1)))
	case bool:
		return protoreflect.ValueOf(m.random.drawBool(0.5))
	case int64:
		return protoreflect.ValueOf(m.drawInteger())
	case uint64:
		return protoreflect.ValueOf(uint64(m.drawInteger()))
	case uint32:
		return protoreflect.ValueOf(uint32(m.drawInteger()))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(m.drawInteger()))
	default:
		return value
	}
}

func (m *maliciousCompany) drawInteger() int64 {
	if m.random.drawBool(ordinaryValueProbability) {
		return drawElement[int64](m.random, 0, 1, 1, 2)
	}
	return drawElement(m.random, -1, math.MinInt64, math.MaxInt64, math.MaxInt64-m.now.UnixNano(), math.MaxInt32, m.now.UnixNano()+1, int64(time.Second))
}

func (m *maliciousCompany) drawString(fieldName string) string {
	ordinary := m.company.Name
	switch fieldName {
	case "key":
		ordinary = m.getNamespace() + "/key"
	case "namespace":
		ordinary = m.getNamespace()
	case "principal", "id":
		ordinary = "spiffe://" + drawElement(m.random, m.company.TrustDomain, "org2.example") + drawElement(m.random, "/", "/admin", "/other")
	}
	if m.random.drawBool(0.9) {
		return ordinary
	}
	return drawElement(m.random, "", ordinary+"/", ordinary+"\x00", ordinary+"\U0010ffff", ordinary+strings.Repeat("x", wire.MaxKeyBytes-len(ordinary)), keyNames[0])
}
