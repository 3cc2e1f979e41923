package engine

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
)

const (
	passwordTemplate = "{{password}}"
	// namePattern matches the templates of the user's name, with or without quotes.
	namePattern = "['\"`]?" + `\{\{(?:name|username)\}\}` + "['\"`]?"
)

var (
	templatePattern = regexp.MustCompile(`(?s)\{\{.{0,40}?\}\}|\{\{`)
	// creationPattern matches up to the character after the name of a user or role that a statement creates.
	creationPattern = regexp.MustCompile(
		`(?i)\bCREATE\s+(?:USER|ROLE)\s+(?:IF\s+NOT\s+EXISTS\s+)?(?:(` + namePattern + `)(?:[\s@;]|$)|(\S*\{\{))`)
	// passwordPatterns match the only clause in which each engine can keep a password out of the server's log.
	passwordPatterns = map[string]*regexp.Regexp{
		config.EnginePostgreSQL: regexp.MustCompile(`(?i)\bPASSWORD\s+'\{\{password\}\}'`),
		config.EngineMySQL:      regexp.MustCompile(`(?i)\bIDENTIFIED\s+(WITH\s+\S+\s+)?BY\s+'\{\{password\}\}'`),
	}
	passwordClauses = map[string]string{
		config.EnginePostgreSQL: "PASSWORD '{{password}}'", config.EngineMySQL: "IDENTIFIED BY '{{password}}'",
	}
)

// CheckCreationStatements returns an error unless statements create exactly the user {{name}}, which is the only one
// that a drop removes, and use {{password}} only as its password.
func CheckCreationStatements(engineName string, statements []string) error {
	text := strings.Join(statements, ";")
	if err := checkTemplates(text, "{{name}}", "{{username}}", passwordTemplate, "{{expiration}}"); err != nil {
		return err
	}
	creations := creationPattern.FindAllStringSubmatch(text, -1)
	if len(creations) == 0 || slices.ContainsFunc(creations, func(match []string) bool { return match[2] != "" }) {
		return errors.New("expected CREATE USER or CREATE ROLE with exactly {{name}} as the name")
	}
	clauseCount := len(passwordPatterns[engineName].FindAllString(text, -1))
	if clauseCount == 0 || clauseCount != strings.Count(text, passwordTemplate) {
		return fmt.Errorf("expected %s, and no other use of %s", passwordClauses[engineName], passwordTemplate)
	}
	return nil
}

// CheckRevocationStatements returns an error if statements have another template than the user's name.
func CheckRevocationStatements(statements []string) error {
	return checkTemplates(strings.Join(statements, ";"), "{{name}}", "{{username}}")
}

func checkTemplates(text string, supported ...string) error {
	for _, template := range templatePattern.FindAllString(text, -1) {
		if !slices.Contains(supported, template) {
			return fmt.Errorf("unsupported template %q, expected one of %v", template, supported)
		}
	}
	return nil
}

// fillTemplates replaces the templates of statement. No value has a character that needs quoting.
func fillTemplates(statement, username, password string, expiryTime time.Time) string {
	return strings.NewReplacer("{{name}}", username, "{{username}}", username, passwordTemplate, password,
		"{{expiration}}", formatExpiry(expiryTime)).Replace(statement)
}

func formatExpiry(expiryTime time.Time) string {
	return expiryTime.UTC().Format("2006-01-02 15:04:05.999999-0700")
}
