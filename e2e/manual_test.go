package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/build"
)

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

func pages(t *testing.T) []string {
	t.Helper()
	paths, err := filepath.Glob("../docs/*.md")
	must(t, err)
	return append(paths, "../README.md", "../CHANGELOG.md")
}

// found lists what the pattern's group matches in a text.
func found(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

// source joins the Go files under a directory, either the tests or all the others.
func source(t *testing.T, dir string, tests bool) string {
	t.Helper()
	var all strings.Builder
	must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && strings.HasSuffix(path, "_test.go") == tests {
			all.WriteString(read(t, path))
		}
		return err
	}))
	return all.String()
}

// markdownFiles lists the project's own Markdown files under a directory.
func markdownFiles(t *testing.T, root string) (paths []string) {
	t.Helper()
	must(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || path == root:
			return err
		case entry.IsDir() && (entry.Name()[0] == '.' || slices.Contains([]string{"node_modules", "licenses", "dist"}, entry.Name())):
			return fs.SkipDir
		case strings.HasSuffix(path, ".md"):
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

func TestManualsLinksLeadSomewhere(t *testing.T) { checkLinks(t, "..") }

// checkLinks fails for each relative link under a directory whose file or heading does not exist.
func checkLinks(t *testing.T, root string) {
	t.Helper()
	punctuation := regexp.MustCompile(`[^\w -]`)
	all := markdownFiles(t, root)
	if !slices.Contains(all, filepath.Join(root, "docs", "tutorial.md")) {
		t.Fatalf("%s has no manual", root)
	}
	for _, page := range all {
		for _, link := range found(`\]\(([^):]+)\)`, read(t, page)) {
			file, anchor, _ := strings.Cut(link, "#")
			if file == "" {
				file = filepath.Base(page)
			}
			file = filepath.Join(filepath.Dir(page), file)
			_, err := os.Stat(file)
			ok := err == nil && anchor == ""
			if err == nil && !ok {
				for _, heading := range found(`(?m)^#+ (.*)`, read(t, file)) {
					ok = ok || anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
				}
			}
			if !ok {
				t.Errorf("%s links to %s, which does not exist", page, link)
			}
		}
	}
}

func TestManualNamesOnlyTestsThatExist(t *testing.T) {
	tests := source(t, "..", true)
	for _, page := range pages(t) {
		for _, name := range found("`((?:Test|Fuzz)\\w+)`", read(t, page)) {
			if !strings.Contains(tests, "func "+name+"(") {
				t.Errorf("%s names %s, which does not exist", page, name)
			}
		}
	}
}

func TestManualAndPackagesHaveTheProgramsVersion(t *testing.T) {
	for file, pattern := range map[string]string{
		"CHANGELOG.md":                          `\A[^#]*# Changelog[^#]*## (.*)`,
		"examples/python/pyproject.toml":        `(?m)^version = "(.*)"`,
		"examples/typescript/package.json":      `"version": "(.*)"`,
		"verifier/package.json":                 `"version": "(.*)"`,
		"examples/typescript/package-lock.json": `"name": "lockledger",\s+"version": "(.*)"`,
	} {
		if got := slices.Compact(found(pattern, read(t, "../"+file))); !slices.Equal(got, []string{build.Version}) {
			t.Errorf("%s has the version %q, and the program %s", file, got, build.Version)
		}
	}
}

func TestFormatsListEveryDomain(t *testing.T) {
	formats := read(t, "../docs/formats.md")
	for _, domain := range found(`(?i)digest\("lockledger/\d/([\w-]+)"`, source(t, "../internal", false)) {
		if !strings.Contains(formats, "`"+domain+"`") {
			t.Errorf("formats.md lacks the domain %s", domain)
		}
	}
}
