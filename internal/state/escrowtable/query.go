package escrowtable

import (
	"encoding/binary"
	"math"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/wire"
)

// fullPageBytes is the size of records at which a page takes no further one.
const fullPageBytes = 256 << 10

// AnswerQuery returns the result of query for an admitted reader with this role, and the sequence number of the last
// change of any secret or request. No answer depends on the time, so the reader applies expiries.
func AnswerQuery(reader Reader, role pki.Role, originID wire.Digest, query *wire.EscrowQuery,
) (result *wire.QueryResult, lastChange uint64) {
	if role != pki.RoleOperator && role != pki.RoleIssuer {
		return &wire.QueryResult{Code: wire.Code_CODE_DENIED}, 0
	}
	head := loadHead(reader)
	result = &wire.QueryResult{Code: wire.Code_CODE_INVALID}
	switch selector := query.GetSelector().(type) {
	case *wire.EscrowQuery_Name:
		if name, err := operation.ParseKey(selector.Name); err == nil {
			result.Code, result.Escrow = wire.Code_CODE_OK, readSecret(reader, selector.Name, name.Company)
			result.Escrow.OriginClusterId = originID[:]
		}
	case *wire.EscrowQuery_RequestId:
		result.Code, result.Escrow = readRequest(reader, selector.RequestId)
	case *wire.EscrowQuery_AfterChangeNumber:
		result.Code, result.Escrow = wire.Code_CODE_OK, readPage(reader, selector.AfterChangeNumber, head.ChangeNumber)
	}
	return result, head.Sequence
}

func readSecret(reader Reader, name, owner string) *wire.EscrowResult {
	if secret, exists := loadSecret(reader, name); exists {
		return &wire.EscrowResult{Secrets: []*wire.EscrowSecret{secret.Record}, NextVersion: secret.Header.Version + 1}
	}
	return &wire.EscrowResult{NextVersion: loadCompany(reader, owner).DestroyedVersion + 1}
}

func readRequest(reader Reader, id []byte) (wire.Code, *wire.EscrowResult) {
	request, exists := loadRequest(reader, id)
	if !exists {
		return wire.Code_CODE_NOT_FOUND, nil
	}
	result := &wire.EscrowResult{Requests: []*wire.EscrowRequest{request.Record}}
	if request.IsDecided() && request.IsRelease() {
		result.Ciphertext = reader.GetValue(buildKey(SecretPrefix, kindCiphertext, request.Body.Name))
	}
	return wire.Code_CODE_OK, result
}

func readPage(reader Reader, afterNumber, lastNumber uint64) *wire.EscrowResult {
	page, byteCount := &wire.EscrowResult{ChangeNumber: lastNumber}, 0
	if afterNumber >= lastNumber {
		return page
	}
	reader.Scan(buildChangeKey(afterNumber+1), buildChangeKey(math.MaxUint64), func(key, recordKey []byte) bool {
		if byteCount >= fullPageBytes {
			page.ChangeNumber, page.HasMore = binary.BigEndian.Uint64(key[2:])-1, true
		} else if recordKey[0] == SecretPrefix {
			if secret, exists := loadSecret(reader, string(recordKey[2:])); exists {
				page.Secrets, byteCount = append(page.Secrets, secret.Record), byteCount+secret.Record.SizeVT()
			}
		} else if request, exists := loadRequest(reader, recordKey[2:]); exists {
			page.Requests, byteCount = append(page.Requests, request.Record), byteCount+request.stored.SizeVT()
		}
		return !page.HasMore
	})
	return page
}
