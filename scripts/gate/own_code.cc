// A plug-in for clang-tidy, which scripts/lint builds. clang-tidy 14 runs its checks over all the system's headers, and
// then hides what it found there. That is three quarters of its time, so this shows it only the other declarations.
#include <clang/AST/ASTConsumer.h>
#include <clang/AST/ASTContext.h>
#include <clang/Frontend/FrontendPluginRegistry.h>

namespace {

class OwnCode final : public clang::ASTConsumer {
  void HandleTranslationUnit(clang::ASTContext& unit) override {
    const clang::SourceManager& sources = unit.getSourceManager();
    std::vector<clang::Decl*> own;
    for (clang::Decl* declaration : unit.getTranslationUnitDecl()->decls()) {
      const clang::SourceLocation place = sources.getExpansionLoc(declaration->getLocation());
      if (place.isValid() && !sources.isInSystemHeader(place)) own.push_back(declaration);
    }
    unit.setTraversalScope(own);
  }
};

class BeforeTheChecks final : public clang::PluginASTAction {
  std::unique_ptr<clang::ASTConsumer> CreateASTConsumer(clang::CompilerInstance&, llvm::StringRef) override {
    return std::make_unique<OwnCode>();
  }
  bool ParseArgs(const clang::CompilerInstance&, const std::vector<std::string>&) override { return true; }
  ActionType getActionType() override { return AddBeforeMainAction; }
};

const clang::FrontendPluginRegistry::Add<BeforeTheChecks> kRegistration("own-code", "leaves out system headers");

}  // namespace
