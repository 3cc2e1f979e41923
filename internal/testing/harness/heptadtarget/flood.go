package heptadtarget

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/cli/devcluster"
	"github.com/rivenmoor/heptad/internal/testing/harness/child"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/flood"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

const (
	// maxFloodConnectionsPerProcess stays below a limit of 20,000 file descriptors.
	maxFloodConnectionsPerProcess = 14_000
	revocationTimeout             = 20 * time.Second
)

// StartFlood implements fault.Flooder.
func (s *system) StartFlood(replica int, definition workload.Fault) (child.Stop, error) {
	company := s.cluster.Companies[replica]
	clientCount, workloadCount := definition.GetFloodCounts()
	config, ids, err := s.prepareFlood(company, workloadCount)
	if err != nil {
		return nil, err
	}
	config.Mode = definition.Mode
	var stops []child.Stop
	stopProcesses := func() (counts map[string]int, errs error) {
		counts = map[string]int{}
		for _, stop := range stops {
			processCounts, err := stop()
			for name, count := range processCounts {
				counts[name] += count
			}
			errs = errors.Join(errs, err)
		}
		return counts, errs
	}
	processCount := 1 + clientCount*len(s.cluster.Companies)/maxFloodConnectionsPerProcess
	for process := range processCount {
		config.ClientCount = findBlockStart(process+1, clientCount, processCount) - findBlockStart(process, clientCount, processCount)
		// The flood leaves half of the generator's cores to the requests that are measured.
		stop, err := flood.Task.StartProcess(config, fmt.Sprintf("GOMAXPROCS=%d", max(1, runtime.GOMAXPROCS(0)/2/processCount)))
		if err != nil {
			_, stopErr := stopProcesses()
			return nil, errors.Join(err, stopErr)
		}
		stops = append(stops, stop)
	}
	return func() (map[string]int, error) {
		start := time.Now()
		revocationErr := revokeWorkloads(company, ids)
		revocationMs := int(time.Since(start).Milliseconds())
		counts, err := stopProcesses()
		if revocationErr == nil {
			counts[fault.RevocationMsDetail] = revocationMs
		} else {
			s.Log.Printf("revoke the flood's workloads: %v", revocationErr)
		}
		return counts, err
	}, nil
}

// prepareFlood creates a namespace and workloads that no scheduled request uses, and returns their SPIFFE IDs.
func (s *system) prepareFlood(company *devcluster.Company, workloadCount int) (config flood.Config, ids []string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), setupTimeout)
	defer cancel()
	name, operator := "flood-"+strings.ToLower(rand.Text()[:8]), s.operators[company.Index]
	config = flood.Config{
		TrustPath: company.TrustPath, IssuerAddress: company.IssuerAddress, CredentialPaths: make([]string, workloadCount),
		Namespace: company.Name + "/" + name, ListedNamespace: s.namespaces[0], Genesis: s.cluster.Genesis.Encoded, Company: company.Index,
	}
	ids = make([]string, workloadCount)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		_, err := operator.CreateNamespace(ctx, config.Namespace, client.Grant{Grantee: "spiffe://" + company.TrustDomain + "/", Permission: client.PermissionReadWrite})
		return err
	})
	group.Go(func() (err error) {
		config.Primary, err = s.GetPrimary(ctx)
		return err
	})
	for index := range ids {
		group.Go(func() error {
			workloadName := fmt.Sprintf("%s-%d", name, index)
			token, err := operator.CreateEnrollmentToken(ctx, workloadName, setupTimeout)
			if err != nil {
				return err
			}
			credential, err := client.Enroll(ctx, operator.GetClient().GetTrust(), company.IssuerAddress, token)
			if err != nil {
				return err
			}
			leaf, err := x509.ParseCertificate(credential.Chain[0])
			if err != nil {
				return err
			}
			ids[index], config.CredentialPaths[index] = leaf.URIs[0].String(), filepath.Join(s.Directory, workloadName+".pem")
			return credential.Save(config.CredentialPaths[index])
		})
	}
	return config, ids, group.Wait()
}

// revokeWorkloads connects anew, as an operator's command does.
func revokeWorkloads(company *devcluster.Company, ids []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), revocationTimeout)
	defer cancel()
	operator, err := client.Open(company.ClientConfigPath)
	if err != nil {
		return err
	}
	defer operator.Close()
	var group errgroup.Group
	for _, id := range ids {
		group.Go(func() error {
			_, err := operator.RevokeWorkload(ctx, id)
			return err
		})
	}
	return group.Wait()
}
