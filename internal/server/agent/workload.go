package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/config"
)

const (
	maxWorkloadCount = 1024
	// maxHeldCertificateCount bounds a workload's current and earlier unexpired certificates.
	maxHeldCertificateCount = 8
	// ownWorkloadName stands for the client configuration's credential. No directory has this name.
	ownWorkloadName = "."
)

// workload is one SPIFFE ID whose private key the agent holds. A token or a TLS handshake convinces
// only the agent; the replicas need that key's signatures.
type workload struct {
	files credentialFiles
	// directory is nil unless the workload has a subdirectory.
	directory *pinnedDirectory
	budget    *workloadBudget
	// session follows the newest certificate, and serves the token in the workload's token file.
	session   *client.Session
	adoption  *adoption
	fileToken *token
	// certificates is ordered from oldest to newest. It is empty only for a workload that logs in with a JWT.
	certificates []*heldCertificate
	// renewal is the last credential that session obtained by itself.
	renewal atomic.Pointer[client.Credential]
	// tokenScanTime is that of the last tokenStore.removeInvalidTokens. tokenStore.mutex guards it.
	tokenScanTime time.Time
}

// workloadSet mirrors the credential files. Requests with a token never take its mutex.
type workloadSet struct {
	agent        *Agent
	clientConfig *config.Client

	mutex  sync.Mutex
	byName map[string]*workload
	// lastErrors keeps a persistent failure from being logged at every reload.
	lastErrors map[string]string
}

// loadInitial fails for a mistake in the agent's own configuration, but not in one workload's files.
// previous may be nil.
func (s *workloadSet) loadInitial(ctx context.Context, previous *Agent) error {
	if previous != nil {
		s.keepPreviousCredentials(previous)
	}
	s.reloadAll()
	if previous != nil {
		return s.succeedAgent(previous)
	}
	if s.agent.config.TokenPath == "" {
		return nil
	}
	if s.clientConfig.GetLoginFile() != "" {
		switch w, err := s.logInOwnWorkload(ctx); {
		case err == nil:
			s.byName[ownWorkloadName] = w
		case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrHistoryChanged) || ctx.Err() != nil:
			// logInAsSuccessor repeats a login that met an outage or a restore, and inherits nothing.
			s.agent.predecessor.Store(&Agent{workloads: &workloadSet{}, tokens: newTokenStore()})
			return nil
		default:
			return err
		}
	}
	return s.reloadOwnWorkload()
}

// reloadOwnWorkload follows the first login, if the workload has a JWT. Its session logs in again by itself.
func (s *workloadSet) reloadOwnWorkload() error {
	if s.clientConfig.GetLoginFile() == "" {
		return s.reloadWorkload(ownWorkloadName, credentialFiles{certificateName: s.clientConfig.CredentialFile, keyName: s.clientConfig.CredentialFile})
	}
	w := s.byName[ownWorkloadName]
	w.recordLoginAuthorities(s.agent.tokens.listRootTokens(w, w.session)...)
	return s.writeTokenFile(ownWorkloadName, w)
}

func (s *workloadSet) logInOwnWorkload(ctx context.Context) (*workload, error) {
	ctx, cancel := context.WithTimeout(ctx, s.agent.config.Timeout)
	defer cancel()
	file := s.clientConfig
	loginConfig := s.agent.buildLoginConfig(file, client.NewJWTFileReader(file.GetLoginFile()))
	if file.SecretIDFile != "" {
		loginConfig.AppRole = &client.AppRoleLogin{
			RoleID: file.RoleID, Mount: file.AppRoleMount, GetSecretID: loginConfig.GetJWT,
		}
	}
	session, err := s.agent.host.LogIn(ctx, loginConfig)
	return &workload{session: session, budget: newWorkloadBudget()}, err
}

// reloadAll keeps a workload's previous credential while its files are invalid or unreadable.
func (s *workloadSet) reloadAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	currentErrors := map[string]string{}
	reportError := func(name string, err error) {
		if err == nil {
			return
		}
		if currentErrors[name] = err.Error(); currentErrors[name] != s.lastErrors[name] {
			s.agent.logger.Warn("cannot load credential", "name", name, "error", err)
		}
	}
	if s.byName[ownWorkloadName] != nil {
		reportError(ownWorkloadName, s.reloadOwnWorkload())
	}
	if directory := s.agent.config.CredentialsDirectory; directory != "" {
		for name, w := range s.byName {
			if w.directory.isReplaced() || w.directory.hasStayedEmpty() {
				s.removeWorkload(name)
			}
		}
		entries, err := os.ReadDir(directory)
		reportError(directory, err)
		for _, entry := range entries {
			if files, err := findCredentialFiles(filepath.Join(directory, entry.Name())); err == nil && !strings.HasPrefix(entry.Name(), ".") {
				reportError(entry.Name(), s.reloadWorkload(entry.Name(), files))
			}
		}
	}
	s.lastErrors = currentErrors
}

func (s *workloadSet) reloadWorkload(name string, files credentialFiles) error {
	err := s.loadCertificate(name, files)
	w := s.byName[name]
	if w == nil {
		return err
	}
	if adoptionErr := s.adoptNewestCertificate(w); adoptionErr != nil {
		err = fmt.Errorf("%s: %w", files.getCertificatePath(), adoptionErr)
	}
	return errors.Join(err, s.writeTokenFile(name, w)) // The previous credential serves despite an error.
}

// loadCertificate makes the certificate in files available for logins.
func (s *workloadSet) loadCertificate(name string, files credentialFiles) error {
	var current *heldCertificate
	w := s.byName[name]
	if w != nil {
		current = w.certificates[len(w.certificates)-1]
	}
	certificate, err := files.loadCertificate(current)
	if err != nil {
		return err
	}
	switch {
	case w == nil || w.files != files || certificate.identity.ID != current.identity.ID:
		if w, err = s.addWorkload(name, files, certificate); err != nil {
			return fmt.Errorf("%s: %w", files.getCertificatePath(), err)
		}
	case certificate != current:
		w.certificates = append(w.certificates, certificate)
	}
	w.removeOldCertificates(s.agent.tokens)
	return nil
}

// addWorkload replaces any workload of that name, whose tokens must not act for another identity.
func (s *workloadSet) addWorkload(name string, files credentialFiles, certificate *heldCertificate) (*workload, error) {
	if s.byName[name] == nil && name != ownWorkloadName && len(s.byName) >= maxWorkloadCount {
		return nil, fmt.Errorf("the agent already serves the limit of %d workloads", maxWorkloadCount)
	}
	w := &workload{files: files, budget: newWorkloadBudget(), certificates: []*heldCertificate{certificate}, adoption: &adoption{certificate: certificate}}
	var err error
	if files.directory != "" {
		if w.directory, err = pinDirectory(files.directory); err != nil {
			return nil, err
		}
	}
	if w.session, err = s.openRenewingSession(w, certificate); err != nil {
		w.directory.close()
		return nil, err
	}
	s.removeWorkload(name)
	s.byName[name] = w
	s.agent.logger.Info("serving workload", "name", name, "id", certificate.identity.ID)
	return w, nil
}

// openRenewingSession returns a session for w.session.
func (s *workloadSet) openRenewingSession(w *workload, certificate *heldCertificate) (*client.Session, error) {
	sessionConfig := s.buildSessionConfig(certificate)
	sessionConfig.IsRenewalDisabled = w.files.isExternal()
	sessionConfig.OnRenew = func(renewed client.Credential) error {
		w.renewal.Store(&renewed)
		err := w.files.saveCredential(renewed)
		if errors.Is(err, config.ErrCredentialWithdrawn) { // A reload notices that.
			return nil
		}
		return err
	}
	return s.agent.host.NewSession(sessionConfig)
}

func (s *workloadSet) buildSessionConfig(certificate *heldCertificate) client.SessionConfig {
	return client.SessionConfig{
		Credential: certificate.credential, IssuerAddress: s.clientConfig.IssuerAddress.String(),
		IsRenewalDisabled: true, MayHaveExpired: certificate.isInherited, SettleTimeout: s.agent.config.SettleTimeout,
	}
}

func (s *workloadSet) removeWorkload(name string) {
	w := s.byName[name]
	if w == nil {
		return
	}
	delete(s.byName, name)
	s.agent.tokens.revokeWorkloadTokens(w)
	go closeSession(w.session) // It waits for a renewal, which must not delay the other workloads.
	w.directory.close()
	for _, certificate := range w.certificates {
		closeSession(certificate.session)
	}
	if w.fileToken != nil {
		_ = os.Remove(s.getTokenPath(name)) // The token in it is already invalid.
	}
	s.agent.logger.Info("removed workload", "name", name, "id", w.session.GetID())
}

// getTokenPath returns "" if the workload can only log in with its certificate.
func (s *workloadSet) getTokenPath(name string) string {
	switch {
	case name == ownWorkloadName:
		return s.agent.config.TokenPath
	case s.agent.config.TokenDirectory == "":
		return ""
	default:
		return filepath.Join(s.agent.config.TokenDirectory, name)
	}
}

// writeTokenFile writes the workload's first token, or replaces a revoked one.
func (s *workloadSet) writeTokenFile(name string, w *workload) error {
	path, tokens := s.getTokenPath(name), s.agent.tokens
	if path == "" || w.fileToken != nil && w.fileToken.isValid(time.Now()) {
		return nil
	}
	fileToken := &token{workload: w, session: w.session, isRenewable: true}
	w.recordLoginAuthorities(fileToken)
	if err := config.WriteFile(path, []byte(tokens.addToken(fileToken, fileTokenLease)), config.PrivateFileMode); err != nil {
		tokens.revokeToken(fileToken)
		return fmt.Errorf("write token file: %w", err)
	}
	w.fileToken = fileToken
	return nil
}

// removeOldCertificates keeps the newest. At the limit it removes the oldest that no valid token uses, if there is one.
func (w *workload) removeOldCertificates(tokens *tokenStore) {
	for len(w.certificates) > 1 {
		earlier := w.certificates[:len(w.certificates)-1]
		index := slices.IndexFunc(earlier, func(held *heldCertificate) bool { return time.Now().After(held.identity.NotAfter) })
		if index < 0 && len(w.certificates) > maxHeldCertificateCount {
			index = max(0, slices.IndexFunc(earlier, func(held *heldCertificate) bool { return !tokens.isSessionInUse(w, held.session) }))
		}
		if index < 0 {
			return
		}
		closeSession(w.certificates[index].session)
		w.certificates = slices.Delete(w.certificates, index, index+1)
	}
}

// findAnySession returns the session of any workload, or nil.
func (s *workloadSet) findAnySession() *client.Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, w := range s.byName {
		return w.session
	}
	return nil
}

// prepareLoginToken returns a token, not yet stored, for the held certificate that equals leaf.
func (s *workloadSet) prepareLoginToken(leaf []byte, id string) (*token, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, w := range s.byName {
		if w.session.GetID() != id || w.certificates == nil {
			continue
		}
		_ = s.loadCertificate(name, w.files) // The caller may have seen a renewal first. reloadAll logs errors.
		w = s.byName[name]
		for _, certificate := range slices.Backward(w.certificates) { // A later file may have corrected the leaf's chain.
			if !bytes.Equal(certificate.credential.Chain[0], leaf) {
				continue
			}
			if certificate.session == nil {
				var err error
				if certificate.session, err = s.agent.host.NewSession(s.buildSessionConfig(certificate)); err != nil {
					return nil, err
				}
			}
			return &token{workload: w, session: certificate.session, maxExpiryTime: certificate.identity.NotAfter, isRenewable: true}, nil
		}
	}
	return nil, newStatusError(http.StatusForbidden,
		"permission denied: the agent does not hold this certificate of %s; put it and its key in the agent's credentials directory", id)
}
