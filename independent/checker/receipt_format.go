package checker

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/pelletier/go-toml/v2"
)

// This file implements docs/internals/receipts.md. Field numbers are those of internal/wire/heptad/v1/*.proto.

// receipt is a decoded Receipt. Its messages alias the encoding.
type receipt struct {
	proof, result, executed, epoch message
	signatures                     []message
	sequence                       uint64
}

func decodeReceipt(encoded message) receipt {
	proof := encoded.getMessage(2)
	executed := proof.getMessage(5)
	return receipt{
		proof: proof, result: proof.getMessage(2), executed: executed, epoch: encoded.getMessage(3),
		signatures: encoded.listMessages(4), sequence: executed.getNumber(2),
	}
}

// getMemberKeys returns the MemberKeys of member in the receipt's epoch, or nil.
func (r receipt) getMemberKeys(member uint64) message {
	if keys := r.epoch.listMessages(8); member < uint64(len(keys)) {
		return keys[member]
	}
	return nil
}

// getSigner returns the member of a signature, and that member's active key.
func (r receipt) getSigner(signature message) signer {
	member := signature.getNumber(1)
	return signer{member, string(r.getMemberKeys(member).getMessage(1))}
}

type signer struct {
	member    uint64
	publicKey string
}

type receiptFile struct {
	Receipt      []byte     `json:"receipt"`
	Request      []byte     `json:"request"`
	FramedWrite  []byte     `json:"framed_write"`
	MemberList   []byte     `json:"member_list"`
	SignerChains [][][]byte `json:"signer_chains"`
}

// decodeReceiptFile returns an empty file, which passes no check, for malformed content.
func decodeReceiptFile(content []byte) (file receiptFile) {
	if json.Unmarshal(content, &file) != nil {
		return receiptFile{}
	}
	return file
}

func (f receiptFile) getRequestBody() message {
	if f.FramedWrite != nil {
		return message(f.FramedWrite).getMessage(1)
	}
	return message(f.Request).getMessage(1)
}

func (f receiptFile) computeRequestDigest() []byte {
	if f.FramedWrite != nil {
		return computeDigest("framed-write", f.getRequestBody())
	}
	return computeDigest("request", computeDigest("request-body", f.getRequestBody()), message(f.Request).getMessage(2))
}

// listKeyOperations returns the puts and deletes of a RequestBody.
func listKeyOperations(body message) []message {
	return slices.DeleteFunc(body.getMessage(9).listMessages(1), func(operation message) bool {
		return operation.getMessage(1) == nil && operation.getMessage(2) == nil
	})
}

func prependDomain(domain string, parts ...[]byte) []byte {
	return append([]byte("heptad/1/"+domain+"\x00"), slices.Concat(parts...)...)
}

func computeDigest(domain string, parts ...[]byte) []byte {
	return computeSHA256(prependDomain(domain, parts...))
}

func computeSHA256(parts ...[]byte) []byte {
	digest := sha256.Sum256(slices.Concat(parts...))
	return digest[:]
}

// computeMerkleRoot follows the recursive definition of an audit path in RFC 6962, section 2.1.1.
// It returns nil for a path of the wrong length.
func computeMerkleRoot(leafHash []byte, index, count uint64, path []message) []byte {
	if count == 1 && index == 0 && len(path) == 0 {
		return leafHash
	}
	if count <= 1 || count > 1<<32 || len(path) == 0 {
		return nil
	}
	leftCount := uint64(1)
	for leftCount*2 < count {
		leftCount *= 2
	}
	sibling, rest := path[len(path)-1], path[:len(path)-1]
	if index < leftCount {
		return computeSHA256([]byte{1}, computeMerkleRoot(leafHash, index, leftCount, rest), sibling)
	}
	return computeSHA256([]byte{1}, sibling, computeMerkleRoot(leafHash, index-leftCount, count-leftCount, rest))
}

type trustedMember struct {
	Name            string `toml:"name"`
	TrustDomain     string `toml:"trust_domain"`
	RootCertificate string `toml:"root_certificate"`
}

type receiptVerifier struct {
	clusterID  []byte
	members    []trustedMember
	cacheMutex sync.Mutex
	// Both caches are keyed by the complete input of a verification.
	signatureResults map[string]bool
	chainResults     map[string]error
}

func newReceiptVerifier(trustContent string) (*receiptVerifier, error) {
	var trust struct {
		ClusterID string          `toml:"cluster_id"`
		Members   []trustedMember `toml:"members"`
	}
	if err := toml.Unmarshal([]byte(trustContent), &trust); err != nil {
		return nil, err
	}
	clusterID, err := hex.DecodeString(trust.ClusterID)
	return &receiptVerifier{clusterID: clusterID, members: trust.Members, signatureResults: map[string]bool{}, chainResults: map[string]error{}}, err
}

func (v *receiptVerifier) verifyReceipt(r receipt, isCertified map[signer]bool) error {
	epochDigest, resultRoot, resultCount := r.executed.getMessage(1), r.executed.getMessage(4), r.executed.getNumber(5)
	leafHash := computeSHA256([]byte{0}, r.proof.getMessage(1), r.result)
	if root := computeMerkleRoot(leafHash, r.proof.getNumber(3), resultCount, r.proof.listMessages(4)); root == nil || !bytes.Equal(root, resultRoot) {
		return errors.New("the Merkle path does not lead to the signed root")
	}
	if !bytes.Equal(computeDigest("epoch", r.epoch), epochDigest) || !bytes.Equal(r.epoch.getMessage(2), v.clusterID) {
		return errors.New("the epoch record is not the signed one")
	}
	numbers := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, r.sequence), uint32(resultCount))
	signedBytes := prependDomain("executed", v.clusterID, numbers, epochDigest, r.executed.getMessage(3), resultRoot)
	signingMembers := map[uint64]bool{}
	for _, signature := range r.signatures {
		author := r.getSigner(signature)
		if barrierDigest := r.getBarrierDigest(author.member); len(barrierDigest) > 0 {
			if err := v.verifyInterimSignature(author.member, barrierDigest, signedBytes, signature.getMessage(2)); err != nil {
				return err
			}
		} else if !isCertified[author] || !v.verifySignature(author.publicKey, signedBytes, signature.getMessage(2)) {
			return fmt.Errorf("member=%d has an uncertified key or an invalid signature", author.member)
		}
		signingMembers[author.member] = true
	}
	if len(signingMembers) < v.getQuorumSize() {
		return fmt.Errorf("%d distinct members signed, expected %d", len(signingMembers), v.getQuorumSize())
	}
	return nil
}

// buildFrameBytes returns what the host of a framed write signs.
func (v *receiptVerifier) buildFrameBytes(file receiptFile) []byte {
	framed := message(file.FramedWrite)
	root := computeMerkleRoot(computeSHA256([]byte{0}, file.computeRequestDigest()), framed.getNumber(4), framed.getNumber(5), framed.listMessages(6))
	return prependDomain("write-frame", v.clusterID, binary.BigEndian.AppendUint32(nil, uint32(framed.getNumber(5))), root)
}

// verifyFramedWrite checks the host's signature on the frame, and the signer's delegation to that host.
func (v *receiptVerifier) verifyFramedWrite(file receiptFile) error {
	framed, write := message(file.FramedWrite), file.getRequestBody()
	hostKey := framed.getMessage(2)
	if !v.verifySignature(string(hostKey), v.buildFrameBytes(file), framed.getMessage(3)) {
		return errors.New("host_key did not sign a frame with this write")
	}
	delegationBytes := prependDomain("write-delegation", v.clusterID, binary.BigEndian.AppendUint64(nil, write.getNumber(12)), hostKey)
	if !v.verifySignature(string(write.getMessage(3)), delegationBytes, write.getMessage(11)) {
		return errors.New("signer_key did not delegate to host_key")
	}
	return nil
}

func (v *receiptVerifier) getFaultCount() int { return (len(v.members) - 1) / 3 }
func (v *receiptVerifier) getQuorumSize() int { return (len(v.members)+v.getFaultCount())/2 + 1 }

func (v *receiptVerifier) verifySignature(publicKey string, signedBytes, signature []byte) bool {
	v.cacheMutex.Lock()
	defer v.cacheMutex.Unlock()
	cacheKey := publicKey + string(signedBytes) + string(signature)
	if _, isKnown := v.signatureResults[cacheKey]; !isKnown {
		v.signatureResults[cacheKey] = len(publicKey) == ed25519.PublicKeySize && ed25519.Verify([]byte(publicKey), signedBytes, signature)
	}
	return v.signatureResults[cacheKey]
}

// verifyChain checks that chain certified the key of author as its signing key during its validity.
func (v *receiptVerifier) verifyChain(author signer, chain [][]byte) error {
	v.cacheMutex.Lock()
	defer v.cacheMutex.Unlock()
	encodedChain := slices.Concat(chain...)
	cacheKey := fmt.Sprint(author.member) + author.publicKey + string(encodedChain)
	if err, isKnown := v.chainResults[cacheKey]; isKnown {
		return err
	}
	certificates, err := x509.ParseCertificates(encodedChain)
	if err != nil || len(certificates) == 0 || author.member >= uint64(len(v.members)) {
		return errors.Join(errors.New("malformed chain or unknown member"), err)
	}
	leaf, member := certificates[0], v.members[author.member]
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	rootBlock, _ := pem.Decode([]byte(member.RootCertificate))
	if rootBlock == nil {
		return fmt.Errorf("the root of %s is not PEM", member.Name)
	}
	root, err := x509.ParseCertificate(rootBlock.Bytes)
	if err != nil {
		return err
	}
	options.Roots.AddCert(root)
	for _, intermediate := range certificates[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	options.CurrentTime = slices.MaxFunc(append(certificates, root), func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore
	_, err = leaf.Verify(options)
	publicKey, _ := leaf.PublicKey.(ed25519.PublicKey)
	if string(publicKey) != author.publicKey || len(leaf.URIs) != 1 || leaf.URIs[0].String() != "spiffe://"+member.TrustDomain+"/heptad/replica-signing" {
		err = fmt.Errorf("the certificate for %v is not for the signing key of %s", leaf.URIs, member.Name)
	}
	v.chainResults[cacheKey] = err
	return err
}
