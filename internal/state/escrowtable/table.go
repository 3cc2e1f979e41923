// Package escrowtable has the state machine's records and rules of escrowed secrets (E1, E3). No other operation,
// grant or timer reads or changes these records.
package escrowtable

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/rivenmoor/heptad/internal/protocol/escrow"
	"github.com/rivenmoor/heptad/internal/wire"
)

// The first byte of the keys of secrets and of requests.
const (
	SecretPrefix  = 'E'
	RequestPrefix = 'Q'
)

// The second byte of a key.
const (
	kindHead       = 'h' // EscrowHeadRecord
	kindCompany    = 'c' // company: EscrowCompanyRecord
	kindRecord     = 'r' // name: EscrowSecret; or request ID: EscrowRequestRecord
	kindCiphertext = 'v' // name: the ciphertext; or request ID: the EscrowVersion of a pending replacement
	kindExpiry     = 'x' // requester's company, NUL, expiry time, request ID: no value
	// kindChange is only under SecretPrefix. Change number: the key of the record that changed.
	kindChange = 'n'
)

// Reader reads one state. After a storage error it reports every record as absent, and its owner discards the result.
type Reader interface {
	GetValue(key []byte) []byte
	Scan(start, end []byte, visit func(key, value []byte) bool)
	ReportCorruption(err error)
}

// Store is the state of an executing transaction. A failed operation's writes are rolled back.
type Store interface {
	Reader
	SetValue(key, value []byte)
	DeleteKey(key []byte)
}

func buildKey[T string | []byte](prefix, kind byte, name T) []byte {
	return append([]byte{prefix, kind}, name...)
}

func buildRequestKey(kind byte, id escrow.RequestID) []byte {
	return buildKey(RequestPrefix, kind, id[:])
}

func buildChangeKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{SecretPrefix, kindChange}, number)
}

// loadRecord reports whether the record exists. Its fields alias the stored value, which is immutable.
func loadRecord(reader Reader, key []byte, record wire.BoundedMessage) bool {
	value := reader.GetValue(key)
	return value != nil && checkRecord(reader, key, record.UnmarshalVTUnsafe(value))
}

func checkRecord(reader Reader, key []byte, err error) (isValid bool) {
	if err != nil {
		reader.ReportCorruption(fmt.Errorf("key=%q: %w", key, err))
	}
	return err == nil
}

func loadHead(reader Reader) *wire.EscrowHeadRecord {
	head := &wire.EscrowHeadRecord{}
	loadRecord(reader, []byte{SecretPrefix, kindHead}, head)
	return head
}

// LoadLastChange returns the sequence number of the latest change of a secret or a request, or 0.
func LoadLastChange(reader Reader) uint64 { return loadHead(reader).Sequence }

func loadCompany(reader Reader, company string) *wire.EscrowCompanyRecord {
	record := &wire.EscrowCompanyRecord{}
	loadRecord(reader, buildKey(SecretPrefix, kindCompany, company), record)
	return record
}

func loadSecret(reader Reader, name string) (escrow.Secret, bool) {
	key, record := buildKey(SecretPrefix, kindRecord, name), &wire.EscrowSecret{}
	if len(name) > wire.MaxKeyBytes || !loadRecord(reader, key, record) {
		return escrow.Secret{}, false
	}
	secret, err := escrow.DecodeSecret(record)
	return secret, checkRecord(reader, key, err)
}

// storedRequest is a request with the identities that have signed it.
type storedRequest struct {
	escrow.Request
	stored *wire.EscrowRequestRecord
}

// loadRequest returns a request as void if its version is no longer current. A replacement thus rewrites no other
// request, and no company can make it too costly by filing many.
func loadRequest(reader Reader, id []byte) (storedRequest, bool) {
	if len(id) != len(escrow.RequestID{}) {
		return storedRequest{}, false
	}
	key, stored := buildKey(RequestPrefix, kindRecord, id), &wire.EscrowRequestRecord{}
	if !loadRecord(reader, key, stored) {
		return storedRequest{}, false
	}
	request, err := escrow.DecodeRequest(stored.Request)
	if !checkRecord(reader, key, err) {
		return storedRequest{}, false
	}
	if secret, _ := loadSecret(reader, request.Body.Name); !bytes.Equal(secret.Record.GetHeader(), stored.Request.Header) {
		request.MarkVersionRemoved()
	}
	return storedRequest{Request: request, stored: stored}, true
}

// recordChange moves the record at key to the end of the order of changes, and returns its new change number.
func (e *Execution) recordChange(key []byte, previousNumber uint64) uint64 {
	head := e.advanceHead()
	e.Store.DeleteKey(buildChangeKey(previousNumber))
	e.Store.SetValue(buildChangeKey(head.ChangeNumber), key)
	return head.ChangeNumber
}

func (e *Execution) advanceHead() *wire.EscrowHeadRecord {
	head := &wire.EscrowHeadRecord{ChangeNumber: loadHead(e.Store).ChangeNumber + 1, Sequence: e.Sequence}
	e.Store.SetValue([]byte{SecretPrefix, kindHead}, wire.Encode(head))
	return head
}

func (e *Execution) saveSecret(name string, record *wire.EscrowSecret) {
	key := buildKey(SecretPrefix, kindRecord, name)
	record.ChangeNumber = e.recordChange(key, record.ChangeNumber)
	e.Store.SetValue(key, wire.Encode(record))
	e.changedBytes += record.SizeVT()
}

func (e *Execution) saveRequest(request storedRequest) {
	id := request.Body.GetID()
	key := buildRequestKey(kindRecord, id)
	request.Record.ChangeNumber = e.recordChange(key, request.Record.ChangeNumber)
	e.Store.SetValue(key, wire.Encode(request.stored))
	e.changedBytes += request.Record.SizeVT()
	if !request.IsPending() {
		e.Store.DeleteKey(buildRequestKey(kindCiphertext, id))
	}
}

// deleteRequest deletes all records of a request but its entry of kindExpiry.
func deleteRequest(store Store, id []byte) {
	key, stored := buildKey(RequestPrefix, kindRecord, id), &wire.EscrowRequestRecord{}
	if loadRecord(store, key, stored) {
		store.DeleteKey(buildChangeKey(stored.Request.GetChangeNumber()))
	}
	store.DeleteKey(key)
	store.DeleteKey(buildKey(RequestPrefix, kindCiphertext, id))
}

// DeleteRequests deletes every request with its votes and shares. A restore calls it, so that nothing that the lost
// history has refused or canceled becomes usable (E6).
func DeleteRequests(store Store) {
	store.Scan([]byte{RequestPrefix, kindExpiry}, []byte{RequestPrefix, kindExpiry + 1}, func(key, _ []byte) bool {
		deleteRequest(store, getExpiringID(key))
		store.DeleteKey(key)
		return true
	})
}

func buildExpiryKey(company string, expiresAtNs int64, id []byte) []byte {
	key := append(buildKey(RequestPrefix, kindExpiry, company), 0)
	return append(binary.BigEndian.AppendUint64(key, uint64(expiresAtNs)), id...)
}

func getExpiringID(expiryKey []byte) []byte {
	return expiryKey[len(expiryKey)-len(escrow.RequestID{}):]
}
