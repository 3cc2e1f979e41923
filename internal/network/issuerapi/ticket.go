package issuerapi

import (
	"crypto/rand"
	"encoding/binary"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/wire"
)

// A ticket selects the capacity that an issuer reserves for its replica, and authorizes no call. It is a TicketID
// and the enrollment key's signature on it.
const (
	ticketDomain wire.Domain = "issuer-ticket"
	// maxTicketAge applies in both directions, and covers the difference between the clocks.
	maxTicketAge    = time.Hour
	ticketTimeBytes = 8
)

// TicketID is a ticket's creation time in Unix seconds, and a nonce.
type TicketID [ticketTimeBytes + 16]byte

// CreateTicket returns a ticket for one connection.
func CreateTicket(clusterID wire.Digest, enrollment signature.Signer, now time.Time) []byte {
	var id TicketID
	binary.BigEndian.PutUint64(id[:], uint64(now.Unix()))
	rand.Read(id[ticketTimeBytes:])
	return append(id[:], enrollment.Sign(wire.BuildSignedBytes(ticketDomain, clusterID, id[:]))...)
}

// VerifyTicket reports whether enrollmentKey has signed ticket within maxTicketAge of now.
func VerifyTicket(clusterID wire.Digest, enrollmentKey, ticket []byte, now time.Time) (id TicketID, isValid bool) {
	if copy(id[:], ticket) < len(id) {
		return id, false
	}
	creationTime := time.Unix(int64(binary.BigEndian.Uint64(id[:])), 0)
	if now.Sub(creationTime).Abs() > maxTicketAge {
		return id, false
	}
	return id, signature.Verify(enrollmentKey, wire.BuildSignedBytes(ticketDomain, clusterID, id[:]), ticket[len(id):])
}
