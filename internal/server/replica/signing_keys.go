package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/heptad/internal/base/retry"
	"github.com/rivenmoor/heptad/internal/core/node"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/storage/datadir"
	"github.com/rivenmoor/heptad/internal/storage/diskfile"
)

func loadSigningKeys(directory *datadir.Directory) ([]node.SigningKey, error) {
	storedKeys, err := directory.LoadSigningKeys()
	if err != nil {
		return nil, err
	}
	keys := make([]node.SigningKey, len(storedKeys))
	for index, stored := range storedKeys {
		if keys[index], err = convertSigningKey(stored); err != nil {
			return nil, fmt.Errorf("%w: %w", diskfile.ErrCorrupt, err)
		}
	}
	return keys, nil
}

func convertSigningKey(stored datadir.SigningKey) (node.SigningKey, error) {
	chain, err := pki.ParseChain(stored.Chain)
	if err != nil {
		return node.SigningKey{}, fmt.Errorf("signing key of generation %d: %w", stored.Generation, err)
	}
	return node.SigningKey{
		Signer:     signature.NewEd25519Signer(stored.PrivateKey),
		Chain:      stored.Chain,
		NotAfter:   chain.GetUnverifiedIdentity().NotAfter,
		Generation: stored.Generation,
	}, nil
}

// createKeys answers the node's key requests (M5).
func (r *replica) createKeys(ctx context.Context, directory *datadir.Directory) error {
	var lastGeneration uint64
	for requests := r.keyRequests.takeAll(ctx); requests != nil; requests = r.keyRequests.takeAll(ctx) {
		for _, request := range requests {
			var keys [2]node.SigningKey
			for index := range keys {
				var err error
				if keys[index], err = r.createKey(ctx, directory, request); err != nil || ctx.Err() != nil {
					return err
				}
			}
			// A client drops a connection on an invalid binding. A repeated request suggests a wrong clock.
			_, err := r.members.Load().VerifyChain(keys[0].Chain, time.Now(), pki.RoleReplicaSigning)
			if err == nil && request.Generation != lastGeneration {
				r.announceBinding(ctx, nil, &keys[0])
			}
			lastGeneration = request.Generation
			r.inbox.pushLocal(node.KeysCreated{Active: keys[0], Standby: keys[1]})
		}
	}
	return nil
}

// createKey returns a certified, durable key, unless ctx ends first.
func (r *replica) createKey(
	ctx context.Context, directory *datadir.Directory, request node.KeyRequest,
) (node.SigningKey, error) {
	stored := datadir.SigningKey{Generation: request.Generation}
	isCertified := r.retryUntilSuccess(ctx, "cannot obtain signing certificates from the issuer", func(ctx context.Context) error {
		privateKey := signature.GenerateKey(rand.Reader)
		signer := signature.NewEd25519Signer(privateKey)
		certified, err := r.issuer.CertifySigningKey(ctx, r.enrollment, request.EpochClaim, signer)
		stored.PrivateKey, stored.Chain = privateKey, certified.Chain
		return err
	})
	if !isCertified {
		return node.SigningKey{}, nil
	}
	if err := r.retryDiskOperation(ctx, "cannot save a signing key", func() error { return directory.SaveSigningKey(stored) }); err != nil {
		return node.SigningKey{}, err
	}
	return convertSigningKey(stored)
}

// recertifyActiveKey keeps reads going while a full disk or an outage of the quorum prevents a rotation (K4).
func (r *replica) recertifyActiveKey(ctx context.Context) {
	margin := time.Duration(r.genesis.Message.Parameters.RotationIntervalNs) / 2
	for retry.SleepFor(ctx, min(margin/4, maxRenewalCheckInterval)) {
		key := r.node.GetServingState().ActiveKey
		if key == nil || key.IsInterim || time.Until(key.NotAfter) > margin {
			continue
		}
		certified, err := r.recertifyKey(ctx, key)
		if err != nil {
			r.monitor.logWarning("cannot renew the certificate of the overdue signing key", "error", err)
		} else if notAfter := certified.Identity.NotAfter; notAfter.After(key.NotAfter) {
			r.inbox.pushLocal(node.KeyRecertified{Key: node.SigningKey{Signer: key.Signer, Chain: certified.Chain, NotAfter: notAfter, Generation: key.Generation}})
		}
	}
}

// recertifyKey repeats the key's epoch claim, because a backup can contain either certificate (W3).
func (r *replica) recertifyKey(ctx context.Context, key *node.SigningKey) (issuerapi.Certified, error) {
	chain, err := pki.ParseChain(key.Chain)
	if err != nil {
		return issuerapi.Certified{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, issuerCallTimeout)
	defer cancel()
	return r.issuer.CertifySigningKey(ctx, r.enrollment, chain.GetUnverifiedIdentity().EpochClaim, key.Signer)
}

// eraseKeys has its own goroutine, so that retired keys are erased while the issuer is down (M2).
func (r *replica) eraseKeys(ctx context.Context, directory *datadir.Directory) error {
	for publicKeys := r.keyErasures.takeAll(ctx); publicKeys != nil; publicKeys = r.keyErasures.takeAll(ctx) {
		for _, publicKey := range publicKeys {
			if err := r.retryDiskOperation(ctx, "cannot erase a retired signing key", func() error { return directory.EraseSigningKey(publicKey) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// retryDiskOperation repeats operation while the disk is full, and returns any other failure (C6).
// It also returns nil when ctx ends, so a caller checks ctx before it relies on the operation.
func (r *replica) retryDiskOperation(ctx context.Context, failureMessage string, operation func() error) error {
	for {
		err := operation()
		if err == nil {
			return nil
		}
		if !errors.Is(err, diskfile.ErrDiskFull) {
			return fmt.Errorf("%s: %w", failureMessage, err)
		}
		r.monitor.recordDiskFailure(failureMessage, err)
		if !retry.SleepFor(ctx, retryDelay) {
			return nil
		}
	}
}
