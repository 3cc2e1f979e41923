package heptadtarget

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
)

const (
	namespaceWorkerCount  = 16
	enrollmentWorkerCount = 16
	enrollmentBatchSize   = 256
	// Replicas cap their unauthenticated connections, so only this many hosts connect at a time.
	hostWorkerCount = 64
)

// findBlock returns the index of the block that holds item, when itemCount items are spread over
// blockCount contiguous blocks.
func findBlock(item, itemCount, blockCount int) int { return item * blockCount / itemCount }

// findBlockStart returns the first item of a block, or itemCount if block equals blockCount.
func findBlockStart(block, itemCount, blockCount int) int {
	return (block*itemCount + blockCount - 1) / blockCount
}

func (s *system) runSetupTasks(ctx context.Context, title string, taskCount, workerCount int, runTask func(ctx context.Context, index int) error) error {
	return s.Log.RunTasks(ctx, title, taskCount, workerCount, func(ctx context.Context, _, index int) error {
		ctx, cancel := context.WithTimeout(ctx, setupTimeout)
		defer cancel()
		return runTask(ctx, index)
	})
}

func (s *system) Prepare(ctx context.Context, namespaces []string) error {
	s.namespaces = namespaces
	if err := s.createNamespaces(ctx, namespaces); err != nil {
		return err
	}
	for range *s.Workload.HostCount {
		host, err := client.New(s.operators[0].GetClient().GetTrust(), client.Options{ReplicaAddresses: s.getHostAddresses(len(s.hosts))})
		if err != nil {
			return err
		}
		s.hosts = append(s.hosts, host)
	}
	type batch struct{ company, start, end int }
	var batches []batch
	s.companyErrorCounts = make([]atomic.Uint64, len(s.cluster.Companies))
	s.sessions = make([]*client.Session, s.Workload.SessionCount)
	companyCount := len(s.cluster.Companies)
	for company := range companyCount {
		end := findBlockStart(company+1, len(s.sessions), companyCount)
		for start := findBlockStart(company, len(s.sessions), companyCount); start < end; start += enrollmentBatchSize {
			batches = append(batches, batch{company, start, min(start+enrollmentBatchSize, end)})
		}
	}
	title := fmt.Sprintf("enroll %d sessions in batches", len(s.sessions))
	return s.runSetupTasks(ctx, title, len(batches), enrollmentWorkerCount, func(ctx context.Context, index int) error {
		return s.enrollSessions(ctx, batches[index].company, batches[index].start, batches[index].end)
	})
}

func (s *system) createNamespaces(ctx context.Context, namespaces []string) error {
	var grants []client.Grant
	for _, company := range s.cluster.Companies {
		grants = append(grants, client.Grant{Grantee: "spiffe://" + company.TrustDomain + "/", Permission: client.PermissionReadWrite})
	}
	companies := s.GetCompanies()
	return s.runSetupTasks(ctx, "create namespaces", len(namespaces), namespaceWorkerCount, func(ctx context.Context, index int) error {
		owner, _, _ := strings.Cut(namespaces[index], "/")
		_, err := s.operators[slices.Index(companies, owner)].CreateNamespace(ctx, namespaces[index], grants...)
		if s.Share.IsSet() && errors.Is(err, client.ErrConflict) {
			return nil // Another generator has created it, with the same grants.
		}
		return err
	})
}

// enrollSessions spends one token per session in [start, end), as client.Enroll does, but in one call.
func (s *system) enrollSessions(ctx context.Context, companyIndex, start, end int) error {
	company, genesis := s.cluster.Companies[companyIndex], s.cluster.Genesis
	operator, err := config.LoadCredential(company.OperatorPath)
	if err != nil {
		return err
	}
	issuer := issuerapi.NewCaller(issuerapi.Config{Address: company.IssuerAddresses.String(), ClusterID: genesis.ClusterID, Members: genesis.Epoch.MemberList, Company: company.Name})
	defer issuer.Close()
	var names []string
	for session := start; session < end; session++ {
		names = append(names, fmt.Sprintf("session-%d", s.Share.Machine*len(s.sessions)+session))
	}
	tokens, err := issuer.CreateTokens(ctx, operator, names, setupTimeout)
	if err != nil {
		return err
	}
	keys, enrollments := make([]ed25519.PrivateKey, len(tokens)), make([]issuerapi.Enrollment, len(tokens))
	for index, token := range tokens {
		keys[index] = signature.GenerateKey(rand.Reader)
		enrollments[index] = issuerapi.Enrollment{Token: token, Signer: signature.NewEd25519Signer(keys[index])}
	}
	certificates, err := issuer.EnrollAll(ctx, enrollments)
	if err != nil {
		return err
	}
	for index, certified := range certificates {
		host := s.hosts[findBlock(start+index, len(s.sessions), len(s.hosts))]
		s.sessions[start+index], err = host.NewSession(client.SessionConfig{
			Credential:    client.Credential{PrivateKey: keys[index], Chain: certified.Chain.GetCertificates()},
			IssuerAddress: company.IssuerAddresses.String(),
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *system) WarmSessions(ctx context.Context, namespaces []string) error {
	// Faults use the operators and the auditor, whose handshakes would otherwise count as reconnects.
	for _, operator := range s.operators {
		if _, err := operator.GetStatus(ctx); err != nil {
			return err
		}
	}
	s.auditor.OpenEverywhere(ctx, setupTimeout)
	// Neighboring hosts have one issuer, so they are interleaved to keep every issuer busy.
	var hostOrder []int
	companyCount := len(s.cluster.Companies)
	stride := (len(s.hosts) + companyCount - 1) / companyCount
	for offset := range stride {
		for host := offset; host < len(s.hosts); host += stride {
			hostOrder = append(hostOrder, host)
		}
	}
	return s.runSetupTasks(ctx, "open sessions and fetch data keys on hosts", len(s.hosts), hostWorkerCount, func(ctx context.Context, index int) error {
		host := hostOrder[index]
		sessions := s.sessions[findBlockStart(host, len(s.sessions), len(s.hosts)):findBlockStart(host+1, len(s.sessions), len(s.hosts))]
		err := sessions[0].Prefetch(ctx, namespaces...)
		for _, session := range sessions[1:] {
			if err != nil {
				break
			}
			err = session.Prefetch(ctx)
		}
		return err
	})
}
